"""Random load: numbered one-way messages and hand-offs around drains, hand-backs and moves. Run in a netns."""
import collections, os, random, re, signal, subprocess, threading, time
import rig
E=os.environ
def steps():
    seed=int(E.get("SEED",1)); R=random.Random(seed); app=rig.program("speed_node"); N=5
    rig.filter_input(*[f"meta l4proto {{udp,tcp}} th sport {27500+N-1} th dport 27100-27130 drop", "tcp dport 27100-27130 tcp dport != {27101,27111,27121} ip saddr 127.0.0.9 drop"][:1], *(["meta l4proto udp drop"] if E.get("TCP") else ["tcp dport {27100,27110,27120} drop"]))
    nodes=rig.ring(3,app)
    home={f"t{n}":n%3 for n in range(4)}
    with open("tickets","w") as f:
        for t,n in home.items():
            for kind in E.get("KINDS","pad,slate").split(","): f.write(f"{kind}.{t} {nodes[n].make(t,kind,kind)}\n")
    log=open("agents.log","a")
    agents=[rig.spawn([app,"agent",n,N],stdout=log,stderr=log) for n in range(N)]
    time.sleep(3); end=time.time()+float(E.get("SECONDS_",60)); events=[]; t0=time.time()
    def ev(x): events.append((time.time(),x))
    def lag():
        L=random.Random(seed+1)
        while time.time()<end and E.get("LATE"):
            time.sleep(L.uniform(.3,2)); a=L.randrange(N-1); d=L.uniform(.2,float(E["LATE"])); how=L.choice(["cut","cut","pause"])
            ev(f"{how} agent {a} {d:.1f}")
            if how=="pause": agents[a].send_signal(signal.SIGSTOP); time.sleep(d); agents[a].send_signal(signal.SIGCONT)
            else:
                rig.nft(f"add table inet l; add chain inet l c {{ type filter hook input priority 0; }}; add rule inet l c udp sport {27500+a} udp dport 27100-27130 drop"); time.sleep(d); rig.nft("delete table inet l")
    th=threading.Thread(target=lag); th.start()
    while time.time()<end:
        time.sleep(R.uniform(.3,2)); op=R.choice(E.get("OPS","move,move,restart").split(",")); b=time.time()
        if op=="move":
            t=R.choice(list(home)); to=R.choice([n for n in range(3) if n!=home[t]]); ev(f"move {t} {home[t]}->{to}")
            r=nodes[home[t]].run("tenant","move",t,nodes[to].address)
            if r.returncode==0: home[t]=to
            ev(f"  done {time.time()-b:.1f} {r.returncode and r.stderr[-300:]}")
        else:
            n=R.randrange(3); ev(f"stop {n}"); rc=nodes[n].down(); ev(f"  stopped {rc} {time.time()-b:.1f}"); time.sleep(R.uniform(0,2)); nodes[n].up(); nodes[n].await_ready(90); ev(f"  back {time.time()-b:.1f}")
            time.sleep(R.uniform(0,8))
    th.join(); time.sleep(8); open("stop","w"); time.sleep(5)
    assert all(a.poll() is None for a in agents) and all(n.process.poll() is None for n in nodes), "a process died"
    sent,ran,flushed,broke,texts={},collections.defaultdict(list),[],{},collections.Counter(); last=collections.Counter()
    for line in open("record"):
        t,k,s,q,*rest=line.split(); q=int(q); t=float(t)
        if k=="sent": sent[s,q]=(t,rest)
        elif k=="ran": ran[s].append((q,t))
        elif k=="flushed": flushed.append((s,q,rest[0],t))
        else:
            text=f"{k} {s.split('.')[0]} "+re.sub(r"[a-z0-9]{30,}|\d+","",' '.join(rest[1:]))[:190]
            texts[text]+=1; last[text]=t-t0
            if k=="broke": broke.setdefault(s,[]).append((q,t,' '.join(rest)))
    started={(s,q):t for s,l in ran.items() for q,t in l}; bad=collections.defaultdict(list)
    for s,l in ran.items():
        qs=[q for q,_ in l]
        if len(set(qs))<len(qs): bad["twice"].append((s,l))
        if qs!=sorted(qs): bad["order"].append((s,round(l[0][1]-t0,1),qs,broke.get(s)))
        for q in qs:
            if (s,q) not in sent: bad["ran but refused"].append((s,q))
    for (s,q),(t,rest) in sent.items():
        if (s,q) not in started: bad[f"lost {s.split('.')[0]} promise={rest[1]}"].append((s,q,round(t-t0,2),rest,[b[2][:150] for b in broke.get(s,[])][:1]))
    for s,q,me,t in flushed:
        if (s,q) in sent and started.get((s,q),9e99)>t+.002: bad["false flush"].append((s,q))
    for t,x in events: print(f"{t-t0:6.1f} {x}")
    print(len(sent),"accepted",len(started),"started", sum(r[1][1]=="true" for r in sent.values()),"on promises")
    for text,n in sorted(texts.items()): print(n,f"last {last[text]:.1f}",text)
    for k,l in bad.items():
        print("BAD",k,len(l))
        for x in l[::max(1,len(l)//6)]: print("   ",x)
    for n in nodes: print(*[l[:200] for l in n.log().splitlines() if "panic" in l or "ERROR" in l][:3],sep="\n",end="")
    return not bad
rig.main(steps)
