#!/usr/bin/env python3
"""run.py GRANO WORKLOAD SCALE(nodes) SEED TAG [perf] [k=v...]"""
import subprocess,sys,os,time,json,collections,re,tomllib
g,w,n,seed,tag,*rest=sys.argv[1:]; n=int(n); f=n/12
W=tomllib.load(open(w,'rb'))
s={'nodes':n,'seed':seed,'duration_s':16,'cert_ttl_s':3,'peers':int(W['peers']*f),'objects':int(W['objects']*f/2),'msg_rate':int(W['msg_rate']*f),'share_rate':int(W['share_rate']*f),'reexport_rate':int(W['reexport_rate']*f),'persistent':[int(W['persistent'][0]*f/4)]+[int(x*f) for x in W['persistent'][1:]]}
s.update(x.split('=',1) for x in rest if '=' in x)
cmd=[g,'bench','run',w,'--report',f'/tmp/gates/{tag}.json']+[y for k,v in s.items() for y in('--set',f'{k}={v}')]+(['--trace'] if 'trace' in rest else [])
p=subprocess.Popen(cmd,stderr=subprocess.PIPE,stdout=open(f'/tmp/gates/{tag}.out','w'),text=True)
def kids(pid):
    r=[]
    for t in os.listdir(f'/proc/{pid}/task'):
        for c in open(f'/proc/{pid}/task/{t}/children').read().split(): r+=[c]+kids(c)
    return r
def snap(pids):
    d={}
    for pid in pids:
        for t in os.listdir(f'/proc/{pid}/task'):
            try: d[t]=(open(f'/proc/{pid}/task/{t}/comm').read().strip(),[int(x) for x in open(f'/proc/{pid}/task/{t}/schedstat').read().split()])
            except OSError: pass
    return d
for l in p.stderr:
    print(l,end='',flush=True)
    if 'loading for' in l:
        D=int(s['duration_s']); W0=8 if D<=16 else 1; time.sleep(W0); pids=kids(p.pid); a=snap(pids); t=time.time()
        if 'perf' in rest: subprocess.run(['perf','record','-q','-e','cpu-clock','-F',str(997 if D<=16 else 499),'-g','-N','-B','-o',f'/tmp/gates/{tag}.perf','-p',','.join(pids),'--','sleep',str(D-W0-2)])
        else: time.sleep(D-W0-2)
        b=snap(pids); t=time.time()-t; T=collections.defaultdict(lambda:[0,0,0,0])
        for k,(c,v) in b.items():
            o=a.get(k,(c,[0,0,0]))[1]; e=T[re.sub(r'-?\d+$','',c)]
            for i in range(3): e[i]+=v[i]-o[i]
            e[3]+=(v[0]-o[0])/t>2e7
        for c,e in sorted(T.items(),key=lambda x:-x[1][0])[:7]: print(f'  {c:16} cores {e[0]/t/1e9:.3f} waiting {e[1]/t/1e9:.2f} wakes {e[2]/t:.0f} active {e[3]}')
        print('  total',round(sum(e[0] for e in T.values())/t/1e9,2),flush=True)
        if 'quick' in rest:
            for c in [p.pid]+pids:
                try: os.kill(int(c),15)
                except OSError: pass
            p.wait(); sys.exit()
p.wait()
r=json.load(open(f'/tmp/gates/{tag}.json'))
print(tag,'valid',r['valid'],'viol',sum(r['violations'].values()),'err',r['bystander_errors'],'excess',r['excess_ms']['all'],'cores',round(r['cores'],2),'MiB',r['peak_rss_bytes']>>20)
