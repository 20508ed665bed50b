#!/usr/bin/env python3
"""Promise: after a restore nobody gets a post twice. A keyed call's posts are known again by their receivers, through
any number of alarms and up to 32 objects in a row (persistence: Posts).

Steps: a keyed call has an order book post `debit` to an account on the same node. That pays a payee on another node, or
posts `declined` back, and the book asks again after a second. The money comes after 1.5 s, and the payee is paid. The
node is restored from an earlier backup, and the client repeats its two keyed calls, in the same order and with no pause.

Expected: the payee has 30. Got: 60, and nothing is listed.
CONTROL=1: the client pauses as before, so the order takes as many letters as it did.
"""
import shutil, signal, time
import rig


def steps() -> bool:
    app, nodes = rig.program("speed_node"), []
    for name, port in (("hers", 27100), ("his", 27110)):
        rig.ok(app, "init", name)
        nodes.append(rig.Node(name, port, app))
        nodes[-1].up(), nodes[-1].await_ready()
    hers, his = nodes
    book, account, payee = hers.make("alice", "purse", "book"), hers.make("alice", "purse", "account"), his.make("bob", "purse", "it")
    call = lambda *words: rig.ok(app, "call", *words)
    call(book, "link", account, payee), call(account, "link", book, payee)
    hers.ok("backup", "backup")

    def client(pause: float) -> int:
        call(book, "order", "order-1", 30)
        time.sleep(pause)
        call(account, "fund", "fund-1", 30)
        time.sleep(4)
        return int(call(payee, "balance"))

    assert client(1.5) == 30
    hers.down(signal.SIGINT)
    shutil.rmtree("hers/data")
    hers.ok("restore", "--live", "backup")
    hers.up()
    rig.until(20, lambda: hers.run("ticket", "reopen", "--all").returncode == 0, "reopening")
    hers.await_ready()
    paid = client(1.5 if rig.CONTROL else 0)
    print("the account has", call(account, "balance"), "and the payee", paid, "; listed:", hers.ok("tenant", "posts", "alice"), his.ok("tenant", "posts", "bob"))
    if paid != 30: print(f"BUG: one order of 30 has paid {paid}")
    return paid == 30


rig.main(steps)
