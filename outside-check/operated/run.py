#!/usr/bin/env python3
"""Usage: run.py MODE [SEED [SECONDS]]. Runs `grano node` processes under load, an operator and faults. See ../README.md."""
import power
import ctypes, http.client, json, os, random, re, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.request

HERE = os.path.dirname(os.path.abspath(__file__))
MODES = 'calm blips stutter rolling hard wild solo stay replace disks midmove upgrade power'.split()
if len(sys.argv) < 2 or sys.argv[1] not in MODES:
    sys.exit(f'{__doc__}\nModes: {" ".join(MODES)}')
os.environ['PATH'] += ':/usr/sbin:/sbin'
if not os.environ.get('IN_PRIVATE_NETWORK'):
    if not os.environ.get('PROGRAM'):
        crate = os.path.dirname(HERE)
        if not os.path.exists(f'{crate}/Cargo.lock'):
            shutil.copy(f'{crate}/../Cargo.lock', crate)
        subprocess.run('cargo build --release --quiet --bin operated'.split(), cwd=crate, check=True)
        os.environ['PROGRAM'] = os.environ.get('CARGO_TARGET_DIR', f'{crate}/target') + '/release/operated'
    os.environ['IN_PRIVATE_NETWORK'] = '1'
    user = [] if os.getuid() == 0 else ['--user', '--map-root-user']
    os.execvp('unshare', ['unshare', *user, '--net', '--mount', sys.executable, *sys.argv])

MODE, SEED, SECONDS = sys.argv[1], int((sys.argv[2:] or [1])[0]), int((sys.argv[3:] or [100])[0])
NODES, CLIENTS, PORT = int(os.environ.get('NODES', 4)), 3, 27000
LOSS = int(os.environ.get('LOSS', 0 if MODE == 'calm' else 1))
LOAD, MOVES = os.environ.get('LOAD', 'logs'), float(os.environ.get('MOVES', 0))
ROLLBACKS = float(os.environ.get('ROLLBACKS', 0))
POWER = MODE == 'power' or bool(os.environ.get('POWER'))
if LOAD == 'clients': CLIENTS = 4
dice = random.Random(SEED)
FOLDER = tempfile.mkdtemp(prefix=f'operated-{MODE}-{SEED}-')
PROGRAM = shutil.copy(os.environ['PROGRAM'], FOLDER)
EARLIER = os.environ.get('EARLIER', PROGRAM)
if MODE == 'upgrade': LATER, PROGRAM = PROGRAM, os.environ['EARLIER']
os.environ.update(RECORD=FOLDER, WHO='command')
record, tickets = open(f'{FOLDER}/operator-0.rec', 'a', 1), open(f'{FOLDER}/tickets', 'a', 1)
lock, stopping, children = threading.Lock(), threading.Event(), []

def now(): return time.monotonic_ns() // 1000
def log(e, **fields):
    with lock: record.write(json.dumps({'e': e, 't': now(), **fields}) + '\n')
def shell(script): subprocess.run(['sh', '-ec', script], check=True)
def address(n): return f'10.9.0.{n + 1}'
def home(n): return f'{FOLDER}/site/node{n}'
def keepers(n): return [] if MODE == 'solo' else [(n + 1) % NODES, (n + 2) % NODES]
def spawn(command, who, output, **env):
    child = subprocess.Popen(command, env={**os.environ, 'WHO': who, **env}, stdin=subprocess.DEVNULL,
                             stdout=open(output, 'a'), stderr=subprocess.STDOUT)
    children.append(child)
    return child

anchors, running = {}, {}
def inside(n): return ['nsenter', '-n', '-t', str(anchors[n].pid)]
def plug(n):
    anchors[n] = spawn(['unshare', '--net', 'sleep', '3600'], '', os.devnull)
    while os.readlink(f'/proc/{anchors[n].pid}/ns/net') == os.readlink('/proc/self/ns/net'): time.sleep(.01)
    shell(f'ip link add name port{n} type veth peer name eth0 netns {anchors[n].pid}; ip link set port{n} master br0 up;'
          f'{" ".join(inside(n))} sh -ec "ip link set lo up; ip addr add {address(n)}/24 dev eth0; ip link set eth0 up"')
    cut(n)
def cut(n, deaf=(), mute=()):
    def rules(field, others): return ''.join(f'ip {field} {it} drop\n' for it in others)
    loss = f'meta l4proto udp numgen random mod 100 < {LOSS} drop\n' if LOSS else ''
    script = ('flush ruleset\ntable ip t {\nchain i {\ntype filter hook input priority 0\n' + rules('saddr', deaf) + loss + '}\n}\n')
    subprocess.run([*inside(n), 'nft', '-f', '-'], input=script.encode(), check=True)
    with lock:  # What a node sends is dropped on the bridge's side, so that its sockets see no error.
        muted[n] = list(mute)
        entries = ''.join(f'ip saddr {address(m)} ip daddr {to} drop\n' for m, tos in muted.items() for to in tos)
        for m in [None, *anchors]:
            script = 'table ip m\ndelete table ip m\ntable ip m {\nchain i {\ntype filter hook input priority 0\n' + entries + '}\n}\n'
            subprocess.run([*(inside(m) if m is not None else []), 'nft', '-f', '-'], input=script.encode(), check=True)
muted = {}

programs = {}
def start(n, folder=None):
    programs[n] = EARLIER if n not in programs else PROGRAM if folder or random.random() < .4 else programs[n]
    running[n] = spawn([*inside(n), programs[n], '-c', folder or home(n), 'node'], f'node{n}', f'{FOLDER}/node{n}.log',
                       **(power.environment(FOLDER, home(n)) if POWER and not folder else {}))
    log('started', node=n, pid=running[n].pid, is_earlier=programs[n] != PROGRAM)
def stop(n, how):
    process, began = running.pop(n), now()
    had_ended = process.poll() is not None
    process.send_signal(how)
    try: code = process.wait(90)
    except subprocess.TimeoutExpired: process.kill(); process.wait(); code = 'hung'
    log('exited', node=n, pid=process.pid, how=how.name, code=code, began=began, had_ended=had_ended)
def readiness(n):
    try: urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f'http://{address(n)}:{PORT + 1}/readyz', timeout=2)
    except urllib.error.HTTPError as error: return error.read().decode()
    except OSError as error: return str(error)
def note_untold():
    """Records each node's count of the lost one-way messages that it had nobody to tell of."""
    while True:
        for n, process in list(running.items()):
            began = now()
            try: page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f'http://{address(n)}:{PORT + 1}/metrics', timeout=.5).read().decode()
            except (OSError, http.client.HTTPException): continue
            counts = {it: int(value) for it, value in re.findall(r'(?m)^grano_one_way_(not_started|unconfirmed)_total (\d+)', page)}
            if running.get(n) is process: log('untold', pid=process.pid, t=began, **counts)
        time.sleep(1)
def await_ready(n, limit=90, is_restored=False):
    began = now()
    def trouble(): return (why := readiness(n)) and not (is_restored and 'closed' in why) and why
    while (why := trouble()) and now() < began + limit * 1e6: time.sleep(.05)
    log('ready', node=n, began=began, why=why)
    return not why

class Complaint(str):
    """What a failed command has in place of an answer."""
    def __bool__(self): return False
    def is_elsewhere(self): return any(it in self for it in ('no tenant', 'has moved', 'being moved', 'only served here', 'give the key'))
def command(n, *words, folder=None, **fields):
    began = now()
    target = [] if n is None else ['-c', folder or home(n)] if words[0] == 'restore' else ['--admin', f'{folder or home(n)}/admin.cap']
    done = subprocess.run([PROGRAM, '--json', *target, *map(str, words)], capture_output=True, text=True, stdin=subprocess.DEVNULL)
    shown = [w if not str(w).startswith('grano1') else 'TICKET' for w in words]
    log('command', node=n, words=shown, code=done.returncode, began=began, err=done.stderr[:400], **fields)
    return done.returncode, json.loads(done.stdout) if done.returncode == 0 else Complaint(done.stderr), began

tenants, objects, grants, count = {}, {}, {}, iter(range(1, 10**9))
def administer(tenant, *words, **fields):
    """At the tenant's home, or else at whichever node serves it."""
    first = tenants[tenant]
    for n in [first, *[m for m in anchors if m != first and MODE != 'solo']]:
        if n not in running or n in unreachable: continue
        code, answer, began = command(n, *words, tenant=tenant, **fields)
        if code not in (65, 69) or code == 65 and not answer.is_elsewhere(): break
    else: return 69, None, now()
    return code, answer, began
unreachable = set()
def add_tenant(n, lasting):
    name = f't{next(count)}'
    tenants[name] = n
    log('tenant', name=name, node=n)
    if command(n, 'tenant', 'add', name)[0]: return None
    kinds = ['document'] * (1 + lasting) if LOAD == 'clients' else ['account'] * (1 + lasting) if LOAD == 'accounts' else ['log', 'log', 'document', 'share'] if lasting else ['log', 'document']
    for kind in kinds: add_object(name, kind, lasting)
    if LOAD != 'clients': mint(name, *['desk' if LOAD == 'accounts' else 'worker'] * 2, True, '--first-contact')
    return name
def add_object(tenant, kind, lasting):
    name = f'o{next(count)}'
    log('object', obj=name, tenant=tenant, kind=kind)
    code = administer(tenant, 'object', 'create', tenant, kind, name)[0]
    log('created', obj=name, code=code)
    if code: return
    objects[name] = (tenant, kind, lasting)
    mint(tenant, kind, name, True)
    return name
def mint(tenant, kind, name, root, *options, life=None, account=None):
    label, key = f'label{next(count)}', name + '/inner' * (kind == 'folder')
    options = [*options, *(['--expires-in', f'{life}s'] if life else [])]
    words = ['login', tenant, account] if account else ['mint', tenant, kind, key, '--label', label]
    code, answer, began = administer(tenant, 'ticket', *words, *options)
    if code: return log('not minted', label=label, code=code)
    log('grant', g=answer['grant'], tenant=tenant, obj=name, kind=kind, began=began, life=life, label=label, account=account, is_viewer='viewer' in options)
    entry = dict(ticket=answer['ticket'], g=answer['grant'], kind=kind, obj=name, root=root)
    with lock: tickets.write(json.dumps(entry) + '\n')
    grants[answer['grant']] = (tenant, entry)
    return answer['grant']
def end(what, tenant, *words):
    """Tries until the command has succeeded, or says that there is nothing to end."""
    log('ending', what=what)
    for _ in range(4):
        code, answer, began = administer(tenant, *words)
        if code == 0: return log('ended', what=what, began=began, found=True)
        if code == 65: return log('not found', what=what, began=began, why=answer)
        if stopping.wait(2): return
def dump(obj):
    if LOAD == 'clients':
        for _, e in list(grants.values()):
            if e['obj'] == obj and e['root']:
                code, text, began = command(None, 'call', e['ticket'], 'read')
                if code == 0: log('text', obj=obj, began=began, text=text)
        return
    file = f'{FOLDER}/only-{obj}'
    with open(file, 'w') as it: it.writelines(json.dumps(e) + '\n' for _, e in list(grants.values()) if e['obj'] == obj and e['root'])
    subprocess.run([PROGRAM, 'read-all', file], env={**os.environ, 'WHO': 'reader'})

def grant_story():
    name, (tenant, kind, _) = random.choice(list(objects.items()))
    kind = random.choice({'log': ['log', 'log', 'log', 'role'], 'document': ['document', 'reader'], 'share': ['share', 'folder'],
                          'account': ['account', 'account', 'teller']}[kind])
    life = random.randint(2, 15) if random.random() < .3 else None
    grant = mint(tenant, kind, name, False, life=life)
    if grant and not life and not stopping.wait(random.uniform(1, 45 if LOAD == 'accounts' else 15)): end(grant, tenant, 'ticket', 'revoke', tenant, grant)
def login_story():
    name, (tenant, kind, _) = random.choice(list(objects.items()))
    viewer = mint(tenant, kind, name, False, '--role', 'viewer')
    account = mint(tenant, kind, name, False)
    logins = [mint(tenant, kind, name, False, account=account) for _ in range(2 * bool(account))]
    for grant in [*logins[:1], account, viewer]:
        if grant and not stopping.wait(random.uniform(1, 8)): end(grant, tenant, 'ticket', 'revoke', tenant, grant)
def object_story():
    tenant, kind = random.choice(lasting), random.choice(['document'] if LOAD == 'clients' else ['account'] if LOAD == 'accounts' else ['log', 'log', 'document'])
    name = add_object(tenant, kind, False)
    if name and not stopping.wait(random.uniform(8, 25)):
        dump(name); objects.pop(name); end(name, tenant, 'object', 'delete', tenant, kind, name)
def tenant_story():
    name = add_tenant(random.randrange(NODES), False)
    if name and not stopping.wait(random.uniform(8, 25)):
        for obj in [it for it, about in list(objects.items()) if about[0] == name]: dump(obj); objects.pop(obj)
        end(name, name, 'tenant', 'remove', name, '--force')
def listing_story():
    tenant = random.choice(lasting)
    which = random.choice(['list', 'tree'])
    code, rows, began = administer(tenant, 'ticket', which, tenant)
    if code == 0: log('listing', tenant=tenant, which=which, began=began, rows=[[r['id'], r['label'], r['parents'], r['state']] for r in rows])
def call_story():
    tenant, entry = random.choice(list(grants.values())[-30:] if random.random() < .5 else list(grants.values())[:20])
    op = next(count)
    if entry['kind'] == 'log':
        command(None, 'call', entry['ticket'], 'put', op, 0, 'x', '--timeout', random.choice(['3s', '20s']), op=op, g=entry['g'], obj=entry['obj'])
backups = []
def backup_story():
    n, file = random.randrange(NODES), f'{FOLDER}/backup{next(count)}'
    if n not in running or n in unreachable: return
    code, _, began = command(n, 'backup', file)
    if code == 0:
        log('backup', node=n, file=os.path.basename(file), began=began)
        backups.append((n, file))
def move(tenant, to):
    log('fault', node=to, kind='move', id=(id := next(count)), tenant=tenant, source=tenants[tenant])
    code, _, began = administer(tenant, 'tenant', 'move', tenant, f'{address(to)}:{PORT}')
    if code == 0: tenants[tenant] = to
    log('moved', tenant=tenant, to=to, code=code, began=began); log('healed', id=id)
rolling_back = threading.Lock()
def rollback_story():
    """Rolls one tenant back as docs/operating.md says, and repeats what was ended since its backup."""
    def insist(run):
        for _ in range(40):
            code, answer, began = run()
            if code == 0: return answer or True
            time.sleep(2)
    def step(what, began): log('rollback', step=what, tenant=tenant, file=os.path.basename(file), began=began)
    tenant, file = random.choice(lasting), f'{FOLDER}/backup{next(count)}'
    if not rolling_back.acquire(blocking=False): return
    try:
        code, _, began = administer(tenant, 'tenant', 'backup', tenant, file)
        if code or stopping.wait(random.choice([0, 1, 3, 8])): return
        step('backup', began)
        step('removing', began := now())
        if not insist(lambda: administer(tenant, 'tenant', 'remove', tenant, '--force', '--for-restore')): return step('stuck', began)
        step('removed', began); time.sleep(random.choice([0, 0, 2, 12])); began = now()
        if not insist(lambda: administer(tenant, 'tenant', 'restore', file)): return step('stuck', began)
        step('restored', began); time.sleep(random.choice([0, 0, 2]))
        gone = {json.loads(line)['what'] for name in os.listdir(FOLDER) if name.endswith('.rec')
                for line in open(f'{FOLDER}/{name}') if '"ending"' in line and line.endswith('\n')}
        def repeat():
            answers = [administer(tenant, what, 'list', tenant) for what in ('ticket', 'object')]
            if any(it[0] for it in answers): return 1, None, 0
            codes = [administer(tenant, 'ticket', 'revoke', tenant, it['id'])[0] for it in answers[0][1] if it['id'] in gone]
            codes += [administer(tenant, 'object', 'delete', tenant, 'account', it['name'])[0] for it in answers[1][1] if it['name'] in gone]
            return any(it not in (0, 65) for it in codes), None, 0
        if not insist(repeat): return step('stuck', began)
        step('reopening', began := now())
        step('reopened' if insist(lambda: administer(tenant, 'ticket', 'reopen', tenant, '--all')) else 'stuck', began)
    finally: rolling_back.release()
def some_move():
    tenant = random.choice(lasting)
    return tenant, random.choice([n for n in range(NODES) if n != tenants[tenant]])
def every(seconds, story):
    def loop():
        while not stopping.wait(random.uniform(0, 2 * seconds)):
            stories.append(threading.Thread(target=story, daemon=True)); stories[-1].start()
    threading.Thread(target=loop, daemon=True).start()
stories = []

def fault(n, kind, seconds):
    log('fault', node=n, kind=kind, id=(id := next(count)))
    everyone = [address(m) for m in anchors if m != n] + ['10.9.0.100']
    if kind in ('pause', 'isolate', 'mute', 'deaf') and seconds > 4: unreachable.add(n)
    if kind == 'pause':
        running[n].send_signal(signal.SIGSTOP); time.sleep(seconds); running[n].send_signal(signal.SIGCONT)
    elif kind in ('isolate', 'mute', 'deaf', 'depose', 'lonely'):
        others = {'depose': [address(m) for m in keepers(n)], 'lonely': ['10.9.0.100']}.get(kind, everyone)
        cut(n, deaf=others * (kind != 'mute'), mute=others * (kind != 'deaf')); time.sleep(seconds); cut(n)
    elif kind == 'drain':
        command(n, 'drain'); time.sleep(seconds); command(n, 'undrain')
    elif kind == 'full':
        subprocess.run(['dd', 'if=/dev/zero', f'of={home(n)}/data/ballast', 'bs=64k'], stderr=subprocess.DEVNULL)
        try: log('full', node=n, code=running[n].wait(seconds + 5))
        except subprocess.TimeoutExpired: pass
        stop(n, signal.SIGKILL); time.sleep(seconds / 2); os.remove(f'{home(n)}/data/ballast'); start(n)
    elif kind == 'damage':
        if dice.random() < .5: stop(n, signal.SIGKILL)
        files = [f'{at}/{it}' for at, _, names in os.walk(f'{home(n)}/data/ledger') for it in names]
        for file in dice.choices(files, [os.stat(it).st_blocks + 100 * bool(os.path.getsize(it)) for it in files], k=2):
            with open(file, 'r+b') as it:
                it.seek(dice.randrange(max(1, min(os.path.getsize(file), os.stat(file).st_blocks * 512)))); it.write(dice.randbytes(8))
        if n in running: time.sleep(seconds); stop(n, signal.SIGKILL)
        start(n)
    elif kind == 'nap':
        clients[n % CLIENTS].send_signal(signal.SIGSTOP); time.sleep(seconds); clients[n % CLIENTS].send_signal(signal.SIGCONT)
    elif kind == 'client':
        clients[n % CLIENTS].kill(); clients[n % CLIENTS].wait()
        log('exited', node=None, pid=clients[n % CLIENTS].pid, how='SIGKILL', code=-9, began=now(), had_ended=False)
        start_client(n % CLIENTS)
    else:
        stop(n, {'term': signal.SIGTERM, 'int': signal.SIGINT}.get(kind, signal.SIGKILL))
        if POWER and kind == 'power': log('power', node=n, **power.cut(FOLDER, home(n), random.Random(SEED * 1000 + id)))
        elif POWER: power.mend(FOLDER, home(n))
        data, copy, mine = f'{home(n)}/data', f'{FOLDER}/copy{n}', [file for m, file in backups if m == n]
        if kind in ('wipe', 'restore') or kind == 'old' and os.path.exists(copy): shutil.rmtree(data)
        if kind == 'old' and os.path.exists(copy): shell(f'cp -a {copy} {data}')
        if kind == 'restore' and mine: command(n, 'restore', '--live', dice.choice(mine))
        if not os.path.exists(copy) and os.path.exists(data): shell(f'cp -a {data} {copy}')
        time.sleep(seconds); start(n)
    unreachable.discard(n)
    log('healed', id=id)

def replace_keeper():
    """A spare takes one keeper's place in one ledger, and gives it back."""
    n, spare = dice.randrange(NODES), NODES
    old = dice.choice(keepers(n))
    for gone, new in [(old, spare), (spare, old)]:
        log('fault', node=n, kind='replace', id=(id := next(count)))
        command(n, 'keeper', 'replace', ids[gone].split('@')[0], ids[new])
        log('healed', id=id)
        time.sleep(dice.uniform(0, 3))
        fault(dice.choice([n, n, new, gone]), dice.choice(['term', 'kill', 'drain']), dice.choice([.1, 2, 8]))
        for m in range(NODES): await_ready(m)

def upgrade():
    """Takes the changelog's steps under load. Odd seeds kill the nodes instead of stopping them."""
    global PROGRAM, EARLIER
    log('fault', node=0, kind='upgrade', id=(id := next(count)))
    for n in range(NODES): command(n, 'backup', f'{FOLDER}/backup-before-{n}')
    unreachable.update(range(NODES))
    stops = [threading.Thread(target=stop, args=(n, signal.SIGKILL if SEED % 2 else signal.SIGINT)) for n in range(NODES)]
    for it in stops: it.start()
    for it in stops: it.join()
    for it in clients.values():
        it.kill(); it.wait(); log('exited', node=None, pid=it.pid, how='SIGKILL', code=-9, began=now(), had_ended=False)
    PROGRAM = EARLIER = LATER
    programs.clear(); log('upgraded')
    for n in dice.sample(range(NODES), NODES): start(n); time.sleep(dice.uniform(0, 2))
    for c in range(CLIENTS): start_client(c)
    for n in range(NODES): await_ready(n)
    unreachable.clear(); log('healed', id=id)

def faults(until):
    SILENCES = ['pause', 'isolate', 'mute', 'deaf', 'depose', 'lonely']
    lengths = lambda: dice.choice([.1, 2, 4.5, 5.5, 7, 9.5, 12]) + dice.random()
    def together(*plans):
        threads = [threading.Thread(target=fault, args=plan) for plan in plans]
        for it in threads: it.start(); time.sleep(dice.random() * 3 * (MODE == 'wild'))
        for it in threads: it.join()
    turn = 0
    while now() < until:
        n, turn = dice.randrange(NODES), turn + 1
        if MODE == 'calm': time.sleep(1)
        elif MODE == 'blips': fault(n, dice.choice(SILENCES), 3.5); time.sleep(dice.uniform(4, 8))
        elif MODE == 'stutter':
            some, length = dice.choice([[n], keepers(n)]), dice.choice([1.6, 2.2, 2.8, 3.5])
            for _ in range(dice.randint(3, 8)):
                together(*[(m, 'pause', length) for m in some]); time.sleep(dice.choice([.003, .02, .1]))
            time.sleep(3)
        elif MODE == 'upgrade' and turn == 1: time.sleep(SECONDS / 2); upgrade(); time.sleep(15)
        elif MODE in ('rolling', 'upgrade'):
            fault(turn % NODES, dice.choice(['term', 'term', 'term', 'drain']), dice.choice([0, 0, 1, 4]))
            await_ready(turn % NODES); time.sleep(dice.choice([0, 0, 2, 5]))
        elif MODE == 'replace': replace_keeper()
        elif MODE == 'midmove':
            plans = [(it, n if tenants[it] != n else (n + dice.randrange(1, NODES)) % NODES) for it in dice.sample(lasting, 5)]
            for plan in plans:
                stories.append(threading.Thread(target=move, args=plan, daemon=True)); stories[-1].start(); time.sleep(dice.uniform(0, .04))
            time.sleep(dice.uniform(0, .1))
            fault(n, dice.choice(['kill', 'kill', 'term', 'int', 'pause', 'pause', 'isolate', 'depose', 'wipe', 'old', 'drain']), lengths())
            await_ready(n); time.sleep(dice.choice([0, 1, 3]))
        elif MODE == 'power':
            some = dice.sample(range(NODES), dice.choice([1, 1, 2, NODES, NODES]))
            together(*[(m, dice.choice(['power'] * 5 + ['kill']), dice.choice([.1, 2, 5.5]) + dice.random()) for m in some])
            for m in range(NODES): await_ready(m)
            time.sleep(dice.choice([1, 3, 6]))
        elif MODE == 'disks':
            fault(n, dice.choice(['full', 'damage', 'full', 'damage', 'kill']), lengths())
            await_ready(n); time.sleep(5)
        elif MODE == 'wild':
            a, b = dice.sample(range(NODES), 2)
            kinds = SILENCES + ['kill', 'term', 'int', 'drain']
            together((a, dice.choice(kinds + ['wipe', 'old', 'restore'] * (a == SEED % NODES)), lengths()), (b, dice.choice(kinds), lengths()))
            time.sleep(dice.choice([0, 1, 6]))
        elif turn % 9 == 0:
            kind = dice.choice(['kill', 'term', 'int'])
            together(*[(m, kind, dice.random()) for m in range(NODES)])
            for m in range(NODES): await_ready(m)
        else:
            kinds = ['kill', 'term', 'int', 'client', 'pause', 'isolate', 'mute', 'lonely']
            kinds += ['nap', 'kill', 'term'] * (LOAD == 'clients')
            if POWER: kinds = ['power'] * 4 + ['kill']
            fault(n, dice.choice(kinds + ['wipe', 'old', 'restore', 'depose', 'drain', 'deaf'] * (MODE != 'solo')), lengths())
            await_ready(n); time.sleep(dice.choice([0, 1, 4]))

clients = {}
def start_client(c):
    if LOAD == 'clients':
        js = shutil.copy(f'{HERE}/writer.mjs', f'{FOLDER}/writer{c}.mjs')
        program = ['node', js] if c % 2 or os.environ.get('ONLY_JS') else [f'{os.environ["PACKAGES"]}/venv/bin/python', f'{HERE}/writer.py']
        clients[c] = spawn(program, f'client{c}', f'{FOLDER}/client{c}.log')
        return
    clients[c] = spawn([PROGRAM if c else EARLIER, 'client', f'10.9.0.100:{PORT + 100 + c}'], f'client{c}', f'{FOLDER}/client{c}.log')

def drill(n, file):
    """Restores a backup at its node's address, with nobody else running, and reads it."""
    folder, name = f'{file}-drill', os.path.basename(file)
    os.mkdir(folder); shutil.copy(f'{home(n)}/node.key', folder)
    open(f'{folder}/grano.toml', 'w').write(f'listen = "{address(n)}:{PORT}"\nmetrics = "{address(n)}:{PORT + 1}"\n')
    run = lambda *words: command(n, *words, folder=folder, drill=name)
    run('restore', '--drill', file); start(n, folder)
    for _ in range(100):
        if run('status')[0] == 0: break
        time.sleep(.1)
    if MODE != 'solo': run('keeper', 'force', '--accept-loss')
    if await_ready(n, 20, is_restored=True):
        names = [it['name'] for it in run('tenant', 'list')[1] or []]
        states = {row['id']: row['state'] for it in names for row in run('ticket', 'list', it)[1] or []}
        log('drill', file=name, tenants=names, grants=states)
        run('ticket', 'reopen', '--all')
        with open(f'{folder}/tickets', 'w') as it:
            it.writelines(json.dumps(e) + '\n' for t, e in grants.values() if t in names and e['root'])
        subprocess.run([PROGRAM, 'read-all', f'{folder}/tickets'], env={**os.environ, 'WHO': name})
    stop(n, signal.SIGINT); shutil.rmtree(folder)

def await_posts():
    """Lists each tenant's posts, once none waits."""
    limit = time.time() + 70
    while True:
        lists = {it: administer(it, 'tenant', 'posts', it)[1] for it in list(tenants)}
        if time.time() > limit or all(row['state'] == 'failed' for rows in lists.values() for row in rows or []): break
        time.sleep(2)
    for tenant, rows in lists.items():
        if isinstance(rows, list): log('posts', tenant=tenant, rows=rows)

def main():
    global lasting, ids
    log('run', mode=MODE, seed=SEED, moves=bool(MOVES) or MODE == 'midmove', quotas=os.environ.get('CONFIG', ''), floods=float(os.environ.get('FLOODS', 0)))
    shell('ip link set lo up; ip link add name br0 address 02:00:00:00:00:99 type bridge; ip addr add 10.9.0.100/24 dev br0; ip link set br0 up')
    everyone = range(NODES + (MODE == 'replace'))
    for n in everyone: plug(n)
    listens = lambda some: [word for n in some for word in ('-a', f'{address(n)}:{PORT}')]
    if MODE != 'solo': command(None, 'init', f'{FOLDER}/site', *listens(range(NODES)))
    for n in everyone:
        if not os.path.exists(home(n)): command(None, 'init', home(n), *listens([n]))
    ids = [subprocess.check_output([PROGRAM, '-c', home(n), 'id'], text=True).strip() for n in everyone]
    for n in everyone:
        lines = [it for it in open(f'{home(n)}/grano.toml') if not it.startswith(('metrics', 'keeps_for' if n == NODES else 'metrics'))]
        extra = [f'metrics = "{address(n)}:{PORT + 1}"', f'threads = {os.environ.get("THREADS", 3)}', *os.environ.get('CONFIG', '').split(';')]
        extra += ['takeover = false'] * (MODE == 'stay') + [f'keeps_for = {json.dumps(ids[:NODES])}'] * (n == NODES)
        open(f'{home(n)}/grano.toml', 'w').write('\n'.join(extra) + '\n' + ''.join(lines))
        if MODE == 'disks': shell(f'mkdir {home(n)}/data; mount -t tmpfs -o size=1500m,mode=700 none {home(n)}/data')
        start(n)
    if not all(await_ready(n, 30) for n in everyone): return print('the nodes did not start:', FOLDER) or 2
    lasting = [add_tenant(n, True) for n in range(NODES) for _ in range(2)]
    assert all(lasting), 'no tenants'
    if LOAD == 'clients': os.symlink(f'{os.environ["PACKAGES"]}/node_modules', f'{FOLDER}/node_modules'); every(2, login_story)
    for c in range(CLIENTS): start_client(c)
    threading.Thread(target=note_untold, daemon=True).start()
    for seconds, story in [(.5, grant_story), (5, object_story), (8, tenant_story), (1.5, listing_story), (.7, call_story), (12, backup_story)]:
        every(seconds, story)
    if ROLLBACKS: every(ROLLBACKS, rollback_story)
    if MOVES: every(MOVES, lambda: move(*some_move()))
    time.sleep(6)
    faults(now() + SECONDS * 10**6)
    for n in range(NODES): await_ready(n)
    time.sleep(3)
    stopping.set(); open(f'{FOLDER}/stop', 'w').close(); log('stop')
    limit = time.time() + 60
    while time.time() < limit and not all(os.path.exists(f'{FOLDER}/idle-client{c}') for c in range(CLIENTS)): time.sleep(.2)
    for it in stories: it.join(max(0, limit - time.time()))
    if ROLLBACKS: rolling_back.acquire(); time.sleep(50)  # A sender asks every 30 s whether posts were lost.
    time.sleep(int(os.environ.get('LINGER', 30 if LOAD == 'backlogs' else 1)))
    for n in range(NODES): log('tenants', node=n, names=[it['name'] for it in command(n, 'tenant', 'list')[1] or []])
    if LOAD == 'accounts': await_posts()
    if LOAD == 'clients':
        time.sleep(5)
        for obj in list(objects): dump(obj)
    with open(f'{FOLDER}/all', 'w') as it:
        it.writelines(line for line in open(f'{FOLDER}/tickets') if json.loads(line)['kind'] not in ('worker', 'desk'))
    try: LOAD == 'clients' or subprocess.run([PROGRAM, 'read-all', f'{FOLDER}/all'], env={**os.environ, 'WHO': 'last'}, timeout=90)
    except subprocess.TimeoutExpired: log('hung')
    for tenant in lasting:
        code, rows, _ = administer(tenant, 'object', 'list', tenant)
        if code == 0: log('objects', tenant=tenant, names=[it['name'] for it in rows])
    log('end')
    for it in clients.values(): it.kill()
    for n in list(running): stop(n, signal.SIGKILL)
    for n, file in dice.sample(backups, min(len(backups), 3 * (LOAD == 'logs' and not MOVES and MODE != 'midmove'))): drill(n, file)
    return 0

signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try: code = main()
finally:
    for child in children: child.kill()
if MODE == 'disks': shell(f'umount -l {FOLDER}/site/*/data')
for name in os.listdir(FOLDER):
    if not os.environ.get('KEEP_DATA') and name.startswith(('site', 'undo', 'copy', 'backup', 'operated', 'only')) and not name.endswith('.rec'):
        (shutil.rmtree if os.path.isdir(f'{FOLDER}/{name}') else os.remove)(f'{FOLDER}/{name}')
code = code or subprocess.run([sys.executable, f'{HERE}/check_{"rollbacks" if ROLLBACKS else LOAD}.py', FOLDER]).returncode
if code or os.environ.get('KEEP'): print('the record is in', FOLDER)
else: shutil.rmtree(FOLDER)
sys.stdout.flush(); os._exit(code)
