import json,sys,collections
for name in sys.argv[1:]:
    try: r=json.load(open(f'{name}.json'))
    except Exception: print(name,'none'); continue
    ws=[w for t in r['trace'] if 4<=t['t']<=8 for w in t['workers']]
    S=lambda k:sum(w[k] for w in ws)/5000
    p=lambda a,b:' '.join('%5.0f'%(s['excess_ms']['all']['p99'] or 99999) for s in r['seconds'][a:b])
    print('%-10s %6d%s %s |%s | %4.0f %5.2f %5.1f %5.2f %5.2f %4.2f %5.2f %4.1f'%(name,r['bystander_errors'],'V' if sum(r['violations'].values()) else ' ',p(2,9),p(10,11),S('started'),S('cpu_ms'),S('started')/S('cpu_ms'),S('core_wait_ms'),S('link_wait_ms')+S('worker_wait_ms'),S('helpers_cpu_ms'),S('stride_ms'),sum(w['cpu_ms']>40 for w in ws)/5))
