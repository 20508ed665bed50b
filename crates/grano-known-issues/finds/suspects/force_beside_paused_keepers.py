"""2.830. operating.md: "If newer keepers serve it, the command refuses and names them", and the cure for `starting, waiting
for KEY` is to "start that node, or force the ledger".

Both of node0's keepers are retired, and stopped. A line is confirmed. node0 is killed and rolled back to a
snapshot from before, and waits for its old keepers, while a new one serves. The operator forces it. For 3 s of that, an
outage that is said to break nothing, the other nodes are paused.

Expected: the force is refused, or waits.
Got: it goes ahead. The confirmed line and a newer ticket are gone, and the keepers keep no superseded copy.
CONTROL=1 leaves the pause out.
"""

from rig import *


def test():
    grano = os.environ["GRANO"]
    home, *others = ring(5)
    ticket = home.make("carol", "document", "plan")
    ok(grano, "call", ticket, "append", "old")
    home.process.send_signal(signal.SIGSTOP)
    ok("cp", "-a", home.folder, "snapshot")
    home.process.send_signal(signal.SIGCONT)
    for old in others[:2]:
        until(60, lambda: old.run("fleet", "retire", old.address).returncode == 0, "a retirement")
        old.down()
    ticket = [ticket, home.mint("carol", "document", "plan")]
    ok(grano, "call", ticket[0], "append", "confirmed")
    home.down(signal.SIGKILL)
    until(30, lambda: run(grano, "call", ticket[1], "read").returncode == 0, "a takeover")
    shutil.rmtree(home.folder), os.rename("snapshot", home.folder)
    home.up()
    until(30, lambda: "waiting for" in (home.trouble() or ""), "starting, waiting for")
    time.sleep(3)
    print("node0 says:", home.trouble())
    if not CONTROL:
        for new in others[2:]:
            new.process.send_signal(signal.SIGSTOP)
    force = spawn(
        [grano, "-c", home.folder, "keeper", "force", "--accept-loss"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    time.sleep(3)
    for new in others[2:]:
        new.process.send_signal(signal.SIGCONT)
    print("the force:", force.communicate(timeout=90)[0].strip(), force.returncode)
    time.sleep(10)
    print("node0 says:", (home.trouble() or "")[:300])
    if force.returncode == 0:
        if "waiting for" in (home.trouble() or ""):
            print("a second force, as it advises:", home.run("keeper", "force", "--accept-loss"))
        print("reopening:", home.run("ticket", "reopen", "--all"))
    reads = [run(grano, "call", it, "read", "--timeout", "20s") for it in ticket]
    print("an old and a new ticket read:", [(it.stdout + it.stderr).strip() for it in reads])
    print("the others say:", [it.trouble() for it in others[2:]], ok("find", "site", "-name", "*superseded*"))
    return all("confirmed" in it.stdout for it in reads)


main(test)
