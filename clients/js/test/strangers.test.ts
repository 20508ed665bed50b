// What a holder can make a client do.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { call, connect, expose, Failed, Invalid } from 'grano';
import { fails } from './scenario.js';

test('a holder calls no function in a field that the program has not declared', async () => {
  await using me = await connect();
  class Library {
    request = () => 'a secret';
    constructor() {
      this.token = this.token.bind(this);
    }
    token() {
      return 'a secret';
    }
  }
  class Listener extends Library {
    constructor(readonly onDone = () => 'a callback') {
      super();
      this.write = this.write.bind(this);
    }
    write() {
      return 'written';
    }
  }
  const offered = async () => {
    const listener = me.host(new Listener());
    const names = ['write', 'token', 'request', 'onDone'];
    const outcomes = await Promise.all(names.map((name) => call(listener, name).catch((error) => error)));
    return names.filter((_, index) => !(outcomes[index] instanceof Invalid)).join();
  };
  assert.equal(await offered(), 'write');
  expose(Listener);
  assert.equal(await offered(), 'write');
  expose(Library);
  assert.equal(await offered(), 'write,token,request,onDone');
});

test('nor one that a base with no `constructor` has put there', async () => {
  await using me = await connect();
  function Library(this: { token(): string }) {
    this.token = () => 'a secret';
  }
  Library.prototype = { start() {} };
  const Listener = expose(class extends (Library as unknown as new () => object) {});
  await fails(call(me.host(new Listener()), 'token'), Invalid, '`expose` its classes');
});

test('a value that would take too much is refused unread', async () => {
  await using me = await connect();
  for (const value of [
    Array(4_000_000).fill({}),
    Array(2_000_000).fill(new Uint8Array()),
    1n << 40_000_000n,
  ]) {
    const bot = me.host({ take(_: unknown) {}, give: () => value });
    await fails(bot.take(value), Invalid, 'bytes of memory');
    await fails(bot.give(), Failed, 'bytes of memory');
  }
});
