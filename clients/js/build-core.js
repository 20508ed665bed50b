// Compiles grano's core to WebAssembly, and puts it beside the rest of the package.
import { spawnSync } from 'node:child_process';
import { copyFileSync } from 'node:fs';

const build =
  'rustc --locked -p grano-client --crate-type cdylib --profile wasm --target wasm32-unknown-unknown';
const options = '--message-format=json-render-diagnostics -- -C link-arg=--compress-relocations';
const cargo = spawnSync('cargo', `${build} ${options}`.split(' '), {
  encoding: 'utf8',
  stdio: ['ignore', 'pipe', 'inherit'],
});
if (cargo.error) throw cargo.error;
if (cargo.status !== 0) process.exit(1);
const files = cargo.stdout
  .trim()
  .split('\n')
  .flatMap((line) => JSON.parse(line).filenames ?? []);
copyFileSync(
  files.findLast((file) => file.endsWith('.wasm')),
  'dist/core.wasm',
);
