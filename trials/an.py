import json,sys,collections
for name in sys.argv[1:]:
    if name=='-v': continue
    r=json.load(open(f'{name}.json'))
    print(name,'valid',r['valid'],r['invalid_because'],'viol',sum(r['violations'].values()),'err',r['bystander_errors'],'broken',r['bystander_broken_refs'],'p99',r['excess_ms']['all']['p99'],'cores %.2f'%r['cores'],'net',round(r['network']['cpu_s'],1) if r.get('network') else 0, r['first_violations'][:2], r['first_bystander_errors'][:1])
    by=collections.defaultdict(list)
    for t in r['trace']: by[t['t']].append(t)
    print('  t  p99  errors kstart  cpu k/core corew linkw workw help  sock stride wk | per node workers:cpu')
    for s in r['seconds']:
        ts=sorted(by[s['t']+1],key=lambda x:x['node']); ws=[w for t in ts for w in t['workers']]
        S=lambda k:sum(w[k] for w in ws)/1000
        act=lambda ws:sum(w['cpu_ms']>40 for w in ws)
        print('%3d %5.0f %6d %5.0f %5.2f %5.1f %5.2f %5.2f %5.2f %5.2f %5.2f %5.2f %2d |'%(s['t'],s['excess_ms']['all']['p99'] or 99999,s['errors'],S('started'),S('cpu_ms'),S('started')/max(S('cpu_ms'),.01),S('core_wait_ms'),S('link_wait_ms'),S('worker_wait_ms'),S('helpers_cpu_ms'),S('sockets_ms'),S('stride_ms'),act(ws)),' '.join('%d:%.1f'%(act(t['workers']),sum(w['cpu_ms'] for w in t['workers'])/1000) for t in ts))
