"""Runs the next line of rig/plan. Jobs are separated by `;`, and those separated by `&` run side by side."""
import json, os, re, subprocess as sp, sys, time, collections, concurrent.futures as cf
here = os.path.dirname(os.path.abspath(__file__)); root = os.path.dirname(here)
n = len(os.listdir('/tmp/turns')) if os.path.isdir('/tmp/turns') else 0
os.makedirs(f'/tmp/turns/{n}')
def job(text, cores):
    if text.strip().startswith('!'): return sp.run(text.strip()[1:], shell=True, capture_output=True, text=True).stdout[:1950]
    words = text.split(); env = dict(os.environ, **{'X_' + w.split('=')[0]: w.split('=')[1] for w in words if re.match('[A-Z]+=', w)})
    exe = f"{root}/../start/target/release/grano" if 'X_OLD' in env else f'{root}/target/release/grano'
    case, *rest = [w for w in words if not re.match('[A-Z]+=', w)]
    pin = ['taskset', '-c', ','.join(map(str, cores))]
    if not os.path.exists(f'{root}/workloads/{case}.toml'):
        r = json.loads(sp.run(pin + [exe, 'bench', 'micro', case, *rest], env=env, capture_output=True, text=True).stdout.splitlines()[-1])
        return text.strip() + ': ' + ' '.join(f'{v/1000:.0f}k' if k.startswith('per_s') else re.sub(r'(\.\d\d)\d+', r'\1', str(v)) for k, v in r.items() if k.startswith('per_s') or case == 'scale' and 'busy' in k)
    if case == 'hot-node':
        out = sp.run([exe, 'bench', 'ramp', f'{root}/workloads/{case}.toml', '--cores', re.sub(r'\d+', lambda m: str(cores[int(m[0])]), rest[0]), *rest[1:]], env=env, capture_output=True, text=True).stdout
        return text + '\n' + re.sub(' +', ' ', '\n'.join(l[:110] for l in out.splitlines()[-5:]))
    log, rep = f'/tmp/x{time.time_ns()}{cores[0]}', f'/tmp/r{cores[0]}.json'; open(log, 'w')
    p = sp.Popen(pin + [exe, 'bench', 'run', f'{root}/workloads/{case}.toml', '--report', rep] + [a for s in ['duration_s=12', 'cert_ttl_s=3', f'seed={7100+n}', *rest] for a in ('--set', s)], env=dict(env, X_LOG=log), stdout=sp.DEVNULL, stderr=sp.PIPE, text=True)
    for line in p.stderr:
        if 'loading' in line:
            t = time.clock_gettime(time.CLOCK_BOOTTIME)
            if 'X_PERF' in env: sp.run(f'sleep 5; perf record -q -g -F 1500 -o /tmp/perf{env["X_PERF"]}.data -p $(pgrep -P {p.pid} -d,) -- sleep 6', shell=True)
    p.wait(); r = json.load(open(rep)); os.remove(rep)
    w = collections.defaultdict(list)
    for l in open(log):
        _, pid, s, k, load, take = l.split()
        if t + 5 < int(s) < t + 12: w[pid].append((int(k), float(load), int(take)))
    e = r['excess_ms']['all']; mean = lambda v, i: sum(x[i] for x in v) / len(v)
    return (f"{text.strip()}: cores {r['cores']:.2f} share {e['p50']} {e['p99']} {e['p999']} call {r['call_ms']['p99']} mint {r['mint_ms']['p99']} MiB {r['peak_rss_bytes']>>20} pk {sum(r['packets_per_s'].values())/1000:.0f}k sl {r['sleeps_per_s']/1000:.0f}k "
        f"bad {r['bystander_errors']+sum(r['violations'].values())+(not r['valid'])} late {r['network']['late_p99_us']} workers {sum(mean(v,0) for v in w.values()):.1f} maxload {max([mean(v,1) for v in w.values()] or [0]):.2f} takeovers {sum(v[-1][2]-v[0][2] for v in w.values())} secs " + ' '.join(f"{s['excess_ms']['all']['p99']:.1f}" for s in r['seconds']))
def safe(*a):
    try: return job(*a)
    except Exception as e: return f'{a[0]}: {e!r}'
plan = open(here + '/plan').read().splitlines(); cpus = sorted(os.sched_getaffinity(0)); began = time.time()
for step in ([plan[n]] if plan[n].startswith('!') else plan[n].split(';')) if n < len(plan) else []:
    jobs = step.split(' & '); k = len(cpus) // len(jobs)
    with cf.ThreadPoolExecutor() as ex: print(*ex.map(safe, jobs, [cpus[i*k:i*k+k] for i in range(len(jobs))]), sep='\n')
