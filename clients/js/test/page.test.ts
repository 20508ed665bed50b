// The workspace's page, started as a newcomer starts it, and used by keyboard alone. No step has a time of its own.
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { createInterface } from 'node:readline';
import { test } from 'node:test';
import type { Browser, Locator, Page } from 'playwright-core';
import { launch } from './chromium.js';
import { CHECKOUT } from './cluster.js';

const MARKUP = '<img src=x onerror="document.title=1"> &amp; <b>bold</b>';
const GREETING = 'Bot: Write @bot, and I will count the words.';
const PATIENCE_MS = 90_000;

function startDemo() {
  const start = `${CHECKOUT}/crates/grano-cli/examples/workspace/page/start`;
  const child = spawn(start, ['--no-build'], { stdio: ['pipe', 'pipe', 'inherit'] });
  const [exited, lines] = [once(child, 'exit'), createInterface(child.stdout)[Symbol.asyncIterator]()];
  return {
    paste: (link: string) => child.stdin.write(`${link}\n`),
    /** Waits until it prints this, and returns what matched. */
    async says(pattern: RegExp): Promise<string> {
      const overdue = setTimeout(() => child.stdin.end(), PATIENCE_MS).unref();
      for (let line = await lines.next(); !line.done; line = await lines.next()) {
        const [match] = pattern.exec(line.value) ?? [];
        if (!match) continue;
        clearTimeout(overdue);
        return match;
      }
      throw new Error(`the demo never said ${pattern}`);
    },
    [Symbol.asyncDispose]: async () => void (child.stdin.end() && (await exited)),
  };
}

async function visit(browser: Browser, link: string, faults: Error[]): Promise<Page> {
  const page = await browser.newPage();
  page.setDefaultTimeout(PATIENCE_MS);
  page.on('pageerror', (fault) => faults.push(fault));
  await page.goto(link);
  return page;
}

const says = (page: Page, status: string | RegExp) =>
  page.getByRole('status').getByText(status, { exact: true }).waitFor();

/** A status can be over before a busy test looks, so the page keeps a list. */
const recordStatuses = (page: Page) =>
  page.getByRole('status').evaluateHandle((status) => {
    const seen: (string | null)[] = [];
    new MutationObserver(() => seen.push(status.textContent)).observe(status, { childList: true });
    return seen;
  });

async function tabTo(control: Locator): Promise<void> {
  await control.waitFor();
  for (let presses = 0; !(await control.evaluate((it) => it === document.activeElement)); presses++) {
    assert(presses < 30, `the keyboard cannot reach ${control}`);
    await control.page().keyboard.press('Tab');
  }
}

async function enter(page: Page, field: string, text: string): Promise<void> {
  await tabTo(page.getByLabel(field, { exact: true }));
  await page.keyboard.insertText(text);
  await page.keyboard.press('Enter');
}

async function press(control: Locator): Promise<void> {
  await tabTo(control);
  await control.page().keyboard.press('Space');
}

/** Returns the link, which is left ready to copy. */
async function invite(page: Page, name: string): Promise<string> {
  await enter(page, 'Name', name);
  return page.getByLabel(`Give ${name} this link`).and(page.locator(':focus')).inputValue();
}

const revoke = (page: Page, name: string) => press(page.getByRole('button', { name: `Revoke ${name}` }));

/** Waits for so many items, and gives their text. */
async function listed(list: Locator, count: number): Promise<string[]> {
  const items = list.getByRole('listitem');
  await items.nth(count - 1).waitFor();
  await items.nth(count).waitFor({ state: 'detached' });
  return items.allInnerTexts();
}

async function shows(page: Page, lines: string[]): Promise<void> {
  assert.deepEqual(await listed(page.getByRole('log'), lines.length), lines);
}

async function hasHolders(page: Page, ...holders: string[]): Promise<void> {
  const rows = await listed(page.getByRole('list', { name: 'Who has access' }), holders.length);
  assert.deepEqual(rows.map((row) => row.split('\n').slice(0, 2).join(': ')).sort(), holders.sort());
}

/** Checks that it fits a phone and a desk. With `SCREENSHOTS` set to a folder, it leaves pictures there. */
async function fits(page: Page, name: string): Promise<void> {
  for (const width of [340, 1100]) {
    await page.setViewportSize({ width, height: 640 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
    const folder = process.env.SCREENSHOTS;
    if (folder) await page.screenshot({ path: `${folder}/${name}-${width}.png`, fullPage: true });
  }
}

test("the workspace's page shares a live document with a bot, outlasts its host, and revokes", async () => {
  await using demo = startDemo();
  await using browser = await launch();
  const [link, host] = [await demo.says(/http:\S+/), await demo.says(/(?<=kill -9 )\d+/)];
  const [faults, lines] = [[] as Error[], ['Ship on Friday.']];
  const dave = await visit(browser, link, faults);
  const write = async (line: string, ...answers: string[]) => {
    await enter(dave, 'New line', line);
    lines.push(line, ...answers);
  };
  await says(dave, 'Live');
  await shows(dave, lines);

  const botsLink = await invite(dave, 'Bot');
  demo.paste(botsLink);
  lines.push(GREETING);
  await shows(dave, lines);
  await write('@bot', 'Bot: 3 words so far.');
  await shows(dave, lines);

  // An editor invites a reader, whose name and first line look like markup.
  const carol = await visit(browser, await invite(dave, 'Carol'), faults);
  await press(carol.getByLabel('Can edit'));
  const reader = await visit(browser, await invite(carol, MARKUP), faults);
  await says(reader, 'Live, read-only');
  assert.equal(await reader.getByRole('textbox').count(), 0);
  await write(MARKUP);
  await write('long'.repeat(30));
  await shows(reader, lines);
  await hasHolders(dave, 'Dave: Owner', 'Bot: Can edit', 'Carol: Can edit', `${MARKUP}: Can read`);
  assert.equal(await dave.locator('img, b').count(), 0);
  await fits(dave, 'shared');

  // What is written while the host is dead is added once, and in order. The bot carries on too.
  const statuses = await recordStatuses(dave);
  process.kill(Number(host), 'SIGKILL');
  await write('Book the van.');
  await write('@bot again', 'Bot: 12 words so far.');
  await fits(dave, 'saving');
  for (const page of [dave, carol, reader]) await shows(page, lines);
  await says(dave, 'Live');
  assert.deepEqual(new Set(await statuses.jsonValue()), new Set(['Reconnecting…', 'Live']));

  await revoke(dave, 'Bot');
  await demo.says(/The bot's access has ended/);
  await revoke(dave, 'Carol');
  await hasHolders(dave, 'Dave: Owner');
  const before = [...lines];
  await write('@bot, are you there?');
  await shows(dave, lines);
  for (const page of [carol, reader]) {
    await says(page, 'Your access has ended.');
    await shows(page, before);
    assert.equal(await page.getByRole('textbox').count(), 0);
  }
  await fits(carol, 'ended');

  await says(await visit(browser, botsLink, faults), 'Your access has ended.');
  await says(await visit(browser, link.slice(0, -9), faults), /^Cannot show the document: .*ticket/);
  await dave.reload();
  await shows(dave, lines);
  assert.deepEqual(faults, []);
});
