#!/usr/bin/env python3
"""tree.py fold PERF > F ; tree.py self|incl|tree|up F [regex] [min%]"""
import sys,re,collections,subprocess
m=sys.argv[1]
if m=='fold':
    out=subprocess.run(['perf','script','-i',sys.argv[2],'-F','comm,ip,sym','--no-inline']+sys.argv[3:],capture_output=True,text=True).stdout
    C=collections.Counter()
    for b in out.split('\n\n'):
        L=[x for x in b.split('\n') if x.strip()]
        if not L: continue
        fr=[]
        for x in L[1:]:
            p=x.strip().split(' ',1); s=p[1] if len(p)>1 else '?'
            s=re.sub(r'::h[0-9a-f]{16}.*|\.llvm\.\d+| \(\.llvm.*','',s).replace('grano_','').replace('$LT$','<').replace('$GT$','>').replace('$u20$',' ').replace('..','::').replace('$u7b$$u7b$closure$u7d$$u7d$','{c}').replace('{{closure}}','{c}').replace(';',',')
            s=re.sub(r'<impl [^ ]*>::','',s)
            fr.append(('K:' if p[0].startswith('ffff') else '')+s[:130])
        C[';'.join([re.sub(r'-?\d+$','',L[0].strip())]+fr[::-1])]+=1
    for k,v in C.items(): print(v,k)
    sys.exit()
S=[(int(l.split(' ',1)[0]),l.rstrip('\n').split(' ',1)[1].split(';')) for l in open(sys.argv[2])]
N=sum(v for v,_ in S); rx=re.compile(sys.argv[3] if len(sys.argv)>3 else ''); mn=float(sys.argv[4]) if len(sys.argv)>4 else .3
print('samples',N)
if m in('self','incl'):
    C=collections.Counter()
    for v,f in S:
        if any(rx.search(x) for x in f):
            for x in ([f[-1]] if m=='self' else set(f)): C[x]+=v
    for k,v in C.most_common():
        if 100*v/N>=mn: print(f'{100*v/N:5.2f} {k}')
else:
    T={}
    skip=re.compile(r'^(core::ops|std::sys|std::thread|std::panic|<core::pin|<core::future|core::future|start_thread|__clone|\[unknown|<alloc::boxed::Box|async_task|tokio::runtime|scoped_tls|<futures_util::future|<futures_lite|<tracing::instr|<core::panic)')
    for v,f in S:
        if m=='up': f=f[::-1]
        i=next((i for i,x in enumerate(f) if rx.search(x)),None)
        if i is None: continue
        t=T
        for x in f[i:]:
            if skip.search(x): continue
            e=t.setdefault(x,[0,{}]); e[0]+=v; t=e[1]
            if x.startswith('K:') and m!='up' and '__x64' in x: break
    def show(t,d):
        for k,(v,c) in sorted(t.items(),key=lambda x:-x[1][0]):
            if 100*v/N>=mn: print(f'{" "*d}{100*v/N:.2f} {k[-95:]}'); show(c,d+1)
    show(T,0)
