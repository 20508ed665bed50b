"""Condenses the lines of a run with SAY=1. Usage: trace.py LOG STEP"""
import collections, re, sys
rows, errors, other = collections.defaultdict(list), collections.Counter(), []
for line in open(sys.argv[1], errors='replace'):
    if line.startswith('@ '):
        _, pid, at, kind, *rest = line.split()
        rows[kind].append(dict(pid=pid, at=float(at), **{k: float(v) for k, v in (it.split('=') for it in rest)}))
    elif line.startswith('ERR'): errors[line[4:50].strip()] += 16
    elif re.match('setup|excess|call|bystanders|promises|run |cost|  - only|fault|recl', line): other.append(' '.join(line.split())[:90])
STEP, N = int(sys.argv[2]), rows['N']
node = {r['pid']: int(r['node']) for r in N}
t0 = max(r['at'] - r['s'] for r in N if r['s'] > 0 and r['node'] == 0)
last = int(max(r['s'] for r in N if r['h0'] + r['h3'] + r['h4']))
def spans(kind, keep):
    some = [r for r in rows[kind] if keep(r)]
    return [[r for r in some if s < r['at'] - t0 - .3 <= s + STEP] for s in range(0, last, STEP)]
def show(name, kind, f, keep=lambda r: True):
    short = lambda v: f'{v:.0f}' if v < 1e4 else f'{v / 1e3:.0f}k'
    print(name, *[short(f(it)) if it else '-' for it in spans(kind, keep)])
most = lambda k: lambda rs: max(r[k] for r in rs)
rate = lambda k: lambda rs: sum(r[k] for r in rs) / STEP
over = lambda n: lambda rs: 1000 * sum(r[f'h{i}'] for r in rs for i in range(n, 5)) / max(1, sum(r[f'h{i}'] for r in rs for i in range(5)))
if len(sys.argv) > 3:
    for a, b in (map(int, it.split('-')) for it in sys.argv[3:]):
        of = lambda kind, n=0: [r for r in rows[kind] if a < r['at'] - t0 - .3 <= b and n in (None, node.get(r['pid']))]
        total = lambda k, kind='N': sum(r[k] for r in of(kind)) / (b - a)
        top = lambda k, kind: max([r[k] for r in of(kind)] + [0])
        print(f' {a}:', '/'.join(f'{over(n)(of("N", None)):.0f}' for n in (1, 2, 3)), f"cpu{total('cpu'):.0f} late{top('late', 'N'):.0f} us{total('h6') / 10 / max(1, total('h5')):.1f} spin{total('spin'):.0f} to{total('takeovers'):.0f} w{len({r['id'] for r in of('W') if r['busy'] > 10})} b{top('busy', 'W'):.0f} so{total('sock', 'W'):.0f} m{top('mail', 'M'):.0f} t{top('tasks', 'M'):.0f} c{total('cuts', 'T'):.0f}")
        sums = collections.Counter()
        for r in of('P'): sums.update({k: v / (b - a) for k, v in r.items() if k not in ('pid', 'at')})
        if a in (7, 12, 18): print('  ', *[f'{k}{v:.0f}' for k, v in sums.most_common(15)])
    if errors: print(errors.most_common(1))
    sys.exit()
for n, name in enumerate(['>5', '>10', '>50', '>500'], 1): show(name + '‰', 'N', over(n))
for name, keep in ('0', lambda r: node.get(r['pid']) == 0), ('x', lambda r: node.get(r['pid']) != 0):
    print(f'-- node {name}')
    for k in 'cpu', 'late', 'takeovers', 'moved', 'unacked', 'waiting': show(k[:5], 'N', most(k), keep)
    show('wrk', 'W', lambda rs: len({r['id'] for r in rs if r['busy'] > 10}), keep)
    for k in 'busy', 'lap': show(k, 'W', most(k), keep)
    for k in 'mail', 'tasks', 'effects': show(k[:5], 'M', most(k), keep)
    show('block', 'T', most('blocked'), keep); show('cuts', 'T', rate('cuts'), keep); show('kb', 'T', most('kb'), keep)
for r in sorted((r for r in rows['T'] if r['at'] > t0 + 1 and r['kb'] > 100), key=lambda r: -r['blocked'])[:40:20]:
    print(node.get(r['pid']), f"{r['at'] - t0:.0f}s", *[f'{k}={r[k]:.0f}' for k in ('least', 'rtt', 'win', 'kb', 'blocked')])
print(*other, *errors.most_common(3), sep='\n')
