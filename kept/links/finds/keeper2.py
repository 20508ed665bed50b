import os, random, signal, time, subprocess
import rig
def steps():
    R=random.Random(os.environ.get("SEED")); app=rig.program("speed_node"); nodes=rig.ring(3,app); home=nodes[0]
    t=home.make("c","heap","h"); n=0; held=True
    def fill(c,s,to=40):
        nonlocal n
        r=rig.run(app,"call","--timeout",f"{to}s",t,"fill",c,s)
        if r.returncode: print("FAILED",r.stderr[-200:]); return False
        got=int(r.stdout); assert got==n+c,("COUNT",got,n,c); n=got; return True
    for rnd in range(int(os.environ.get("ROUNDS",4))):
        slow,other=R.sample(nodes[1:],2); rate=R.choice([1,2,4])
        rig.filter_input(f"th dport {slow.port} limit rate over {rate} mbytes/second drop")
        b=time.time(); c=R.randrange(220,620); assert fill(c,500000,100); w=time.time()-b
        keep=R.random()<.5
        if not keep: rig.nft("delete table inet t")
        time.sleep(R.uniform(0,2)); other.down(signal.SIGKILL); b=time.time(); tries=0
        while True:
            r=rig.run(app,"call","--timeout","20s",t,"fill",1,8); tries+=1
            if keep and time.time()-b>170: rig.nft("delete table inet t"); keep=False; print("lifted")
            if r.returncode==0 or time.time()-b>200: break
        ok=r.returncode==0 and n<int(r.stdout)<=n+tries
        print(f"round {rnd}: {c//2} MB in {w:.1f}s, rate {rate}, stays slow {keep}; write after {time.time()-b:.1f}s, {tries} tries", ok, r.stderr[-200:], "copies", slow.log().count("copy"),flush=True)
        if not ok: print(home.log()[-2500:],slow.log()[-2500:]); return False
        n=int(r.stdout)
        if keep: rig.nft("delete table inet t")
        other.up(); other.await_ready(90); home.await_ready(90)
    home.down(signal.SIGKILL); time.sleep(6)
    return fill(1,8)
rig.main(steps)
