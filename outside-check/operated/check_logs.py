#!/usr/bin/env python3
"""Usage: check_logs.py FOLDER. Judges a record of run.py. Exits 1 if a promise was broken in a way that is not known."""
import bisect, collections, glob, json, os, re, sys
import counts

S, NEVER = 10**6, float('inf')
SHOWN = int(os.environ.get('SHOW', 3))
events = collections.defaultdict(list)
for path in glob.glob(sys.argv[1] + '/*.rec'):
    who, _, pid = os.path.basename(path)[:-4].rpartition('-')
    for line in open(path):
        if line.endswith('\n'):
            e = json.loads(line); e['who'] = who; e.setdefault('pid', int(pid or 0))
            events[('drill ' if who.startswith('backup') else '') + e['e']].append(e)
for some in events.values(): some.sort(key=lambda e: e['t'])
def by(name, key): return {e[key]: e for e in reversed(events[name])}
def groups(some, key):
    found = collections.defaultdict(list)
    for e in some: found[key(e)].append(e)
    return found
RUN = events['run'][0]; T0, MODE, END = RUN['t'], RUN['mode'], events['end'][0]['t']
sends, rets, handles, opens = by('send', 'op'), by('ret', 'op'), by('handle', 'h'), by('open', 'op')
tenants = by('tenant', 'name')
starts, forwarded, objects, exits = by('start', 'op'), by('forwarded', 'op'), by('object', 'obj'), by('exited', 'pid')
on_handle = groups(events['send'], lambda e: e['h'])
checked, broken = collections.Counter(), collections.defaultdict(list)
def rule(name, holds, *evidence, known=None):
    checked[name] += 1
    if not holds: broken[name, known].append(evidence)

# Faults. One of under 4 s that stops no process excuses nothing.
healed = by('healed', 'id')
faults = [(f['t'], healed[f['id']]['t'] if f['id'] in healed else END, f) for f in events['fault']]
grave = [it for it in faults if MODE != 'blips' or it[2]['kind'] == 'move']
def fault_in(begin, end, some=None): return any(a <= end and begin <= b for a, b, _ in (grave if some is None else some))
pauses = [it for it in faults if it[2]['kind'] == 'pause']
def frozen(start): return any(f"node{f['node']}" == start['who'] and b - S // 5 < start['t'] < b + S // 5 for _, b, f in pauses)

# What ends a grant: when that may first have happened, and when it certainly had.
grants = {}
for e in events['grant']:
    life = (e['life'] or NEVER) * S
    grants[e['g']] = dict(e, parents=[], expiry=(e['began'] + life, e['t'] + life))
for e in events['child']:
    origin, at = handles[sends[e['op']]['h']]['origin'], e['expires'] or NEVER
    grants[e['g']] = dict(e, obj=origin['obj'], tenant=objects[origin['obj']]['tenant'], parents=origin['gates'], kind='log',
                          began=sends[e['op']]['t'], label=str(e['op']), expiry=(at - 5000, at + 5000))
for op, s in sends.items():
    if s['m'] == 'revocable' and op in starts:
        obj = handles[s['h']]['origin']['obj']
        grants[str(op)] = dict(obj=obj, tenant=objects[obj]['tenant'], parents=[], kind='revocable', t=NEVER, expiry=(NEVER, NEVER))
ending, ended = by('ending', 'what'), by('ended', 'what')
def span_of(what): return (ending[what]['t'] if what in ending else NEVER, ended[what]['t'] if what in ended else NEVER)
def earliest(spans): return tuple(map(min, zip(*spans)))
spans = {}
def span(g):
    if g not in spans:
        it = grants[g]
        spans[g] = earliest([span_of(g), it['expiry'], span_of(it['obj']), span_of(it['tenant']), *map(span, it['parents'])])
    return spans[g]
def ancestry(g): return {g}.union(*map(ancestry, grants[g]['parents']))
def cause(h):
    """The promise under which a handle ended."""
    when, everything = h['span'][1], set().union(*map(ancestry, h['origin']['gates']))
    if any(grants[g]['expiry'][1] == when for g in everything): return 'R13 expiry'
    if any(span_of(grants[g]['tenant'])[1] == when for g in everything): return 'R13/T12 removal'
    if any(span_of(grants[g]['obj'])[1] == when for g in everything): return 'T11 deletion'
    if not any(span_of(g)[1] == when for g in h['origin']['gates']): return 'R11 ancestor'
    if any(grants[g]['kind'] == 'revocable' and span_of(g)[1] == when for g in everything): return 'R4 revocable'
    return 'R2/R14 fetched' if len(h['origin']['gates']) > 1 else 'R1/R3/B6 revocation'
for h in events['handle']:
    h['span'] = earliest([span(g) for g in h['origin']['gates']])
    h['is_role'] = h['how'] == 'piped role' or grants[h['origin']['gates'][0]]['kind'] == 'role'
    giver = handles.get((h['origin']['after'] or [0])[0])
    h['promised'] = giver['promised'] if giver else []
    if h['how'].startswith('piped'): h['promised'] = h['promised'] + [h['by']]
    h['was_kept'] = h['how'] == 'fetched' or bool(giver and giver['was_kept'])  # It may be a promise that failed.
    h['holders'] = (giver['holders'] if giver else []) + [h['tenant']]
    h['holder_gone'] = min(span_of(it)[0] for it in h['holders'])
leaving, left = by('leaving', 'h'), by('left', 'h')

BREAKS, DID_NOT_RUN = ('NotDelivered', 'OutcomeUnknown'), ('NotDelivered', 'Overloaded', 'Revoked', 'Refused', 'Invalid', 'Cancelled')
def err(op): return rets.get(op, {}).get('err')
def promise_failed(h, kind): return h['was_kept'] or any(err(op) == kind or op not in rets for op in h['promised'])
def began(op):
    """The start of the method that the message itself was for."""
    return forwarded.get(op) if handles[sends[op]['h']]['is_role'] else starts.get(op)
def is_watched(h): return objects[h['origin']['obj']]['kind'] == 'log'
panics = groups([e for e in events['start'] if sends.get(e['op'], {}).get('how') == 2], lambda e: e['obj'])
def panicked(h, begin, end): return any(begin < e['t'] < end for e in panics[h['origin']['obj']])
overloads = RUN['floods'] > 0 or RUN['quotas']

for op, some in groups(events['start'], lambda e: e['op']).items(): rule('O1/O5/T5 at most once', len(some) == 1, *some)
for e in events['start']:
    rule('O16 turns', not e['clash'], e)
    rule('S1/S7 state is whole', not e['torn'], e)
    if not (send := sends.get(e['op'])): continue
    h = handles[send['h']]
    rule('A1/H3/T6 the right object', e['obj'] == h['origin']['obj'], e, h)
    if not h['is_role']:
        rule('A7 caller()', e['by'] in (None, h['peer']), e, h)
        is_foreign = e['g'] in grants and grants[e['g']]['tenant'] != objects[e['obj']]['tenant']
        rule('A7 grant()', e['g'] in h['origin']['gates'] and not is_foreign, e, h)
    rule('O13 trace', e['trace'] == (f"{e['op']:032x}" if send['style'] == 'trace' else None), e, send)

errors, told = collections.Counter(), groups(events['broken'], lambda e: e['h'])
def judge_error(e, h, send):
    kind, why = e['err'], re.sub(r'[0-9a-f]{8,}|\bo\d+|[\d.]+', '#', e['why'])[:110]
    errors[kind, why] += 1
    may_have_ended = e['t'] >= h['span'][0] - 700_000
    is_undone = re.search('withheld|cut short by|after a failed save', why) and panicked(h, 0 if 'failed save' in why else (send or h)['t'] - S, e['t'])
    if kind in ('Revoked', 'Refused'):
        late = 'certificate' in why or 'hand-off' in why
        rule('R16/T1 Revoked and Refused have a cause', may_have_ended or late and fault_in(e['t'] - 45 * S, e['t']), e, h)
    elif kind == 'Invalid': rule('O4 Invalid has a cause', 'sending peer has been removed' in why and (e['t'] >= h['holder_gone'] or fault_in(0, e['t'])), e, h)
    elif kind in ('Cancelled', 'TimedOut'):
        own = send and send['style'] in ('deadline', 'cancel')
        rule('O11 Cancelled and TimedOut have a cause', own or promise_failed(h, kind), e, send, h)
        if own and send['deadline'] and not promise_failed(h, kind): rule('O11 not before the deadline', e['t'] > send['deadline'] - 200_000, e, send)
    elif kind == 'Overloaded': rule('Q2/S12 no refusal without overload', overloads or fault_in(e['t'] - 10 * S, e['t'], faults), e, h,
                                    known='10.2, short of cores' if 'behind' in why else None)
    elif kind == 'Failed':
        if send and is_watched(h) and not promise_failed(h, kind): rule('O6 Failed means that it ran', began(send['op']), e, send, h)
        asked = re.search('as asked|panicked|too large|8 MiB|no such file', why) or send and send['style'] != 'call' and why.startswith('cancelled') or 'could not be saved' in why and os.environ.get('UNSAVABLE')
        rule('O6/O9 no needless Failed', asked or is_undone or may_have_ended or e['t'] >= h['holder_gone'] or fault_in(e['t'] - 35 * S, e['t']) or overloads, e, send, h)
    else:
        excused = may_have_ended or e['t'] >= h['holder_gone'] or h['h'] in leaving or fault_in(h['t'] - 25 * S, e['t'])
        excused = excused or len(h['origin']['gates']) > 1 and (fault_in(0, e['t']) or any(it.startswith('t') for it in ending))
        rule('O9/O10/K6/N1 no needless break', excused or is_undone or overloads and 'a one-way message' in why or 'after a failed save' in why and os.environ.get('UNSAVABLE'), e, send, h)

for h in events['handle']:
    mine = on_handle.get(h['h'], [])
    failures = [rets[s['op']] for s in mine if err(s['op'])] + told.get(h['h'], [])
    for e in failures: judge_error(e, h, sends.get(e.get('op')))
    h['broke'] = broke = min((e['t'] for e in failures if e['err'] in BREAKS), default=NEVER)
    last, gap = None, None
    for s in mine if is_watched(h) else []:
        op, start = s['op'], began(s['op'])
        kind = err(op)
        if kind in DID_NOT_RUN:
            of_forward = h['is_role'] and kind in ('Overloaded', 'Invalid', 'Cancelled')
            rule('O4/Q1 did not run', op not in starts and (of_forward or not start), s, rets[op], start, h)
        if kind == 'OutcomeUnknown': rule('O5 no start after OutcomeUnknown', not start or start['t'] < rets[op]['t'] or frozen(start), s, rets[op], start, h)
        if s['t'] > span_of(h['tenant'])[1]:
            rule('L5/T12 a removed peer sends nothing', not start, s, start, h)
        if s['t'] > broke: rule('O3 broken stays broken', not start and (kind or op not in rets), s, start, h)
        if h['span'][1] < NEVER:
            through = starts.get(op, start)
            is_late = through and through['t'] > h['span'][1] + 20_000 * cause(h).endswith('expiry') and not frozen(through)
            if s['t'] > h['span'][1] - S or is_late: rule(cause(h) + ': no start after it', not is_late, s, through, h, h['span'])
        if s['style'] == 'oneway' and not kind and not start:
            quiet = not fault_in(h['t'] - 25 * S, s['t'] + 20 * S) and min(h['span'][0], h['holder_gone'], END) > s['t'] + 5 * S
            quiet = quiet and broke == NEVER and not any(err(it) or it not in rets for it in h['promised']) and not failures
            if h['h'] in leaving: quiet = quiet and leaving[h['h']]['shutdown']
            rule('O17 shutdown delivers' if h['h'] in leaving else 'O7 a one-way message arrives', not quiet, s, h)
        if not start:
            if not gap and kind not in ('Overloaded', 'Invalid', 'Cancelled', 'TimedOut'): gap = s
            if gap is s and s['style'] in ('deadline', 'cancel') and kind in (None, *BREAKS): gap = None
            continue
        if s['style'] == 'oneway': checked['O17 shutdown delivers' if h['h'] in leaving else 'O7 a one-way message arrives'] += 1
        rule('O1/B3 send order', not last or last['t'] <= start['t'], s, start, last, h)
        rule('O2/Q1 no gap', not gap, gap, gap and rets.get(gap['op']), s, start, h)
        if broke < NEVER: rule('O3/B3 no start after a break', start['t'] < broke or frozen(start), s, start, h, failures[:1])
        if s['deadline']: rule('O11 no start after the deadline', start['t'] < s['deadline'] + 100_000 or frozen(start), s, start)
        if kind == 'TimedOut' and s['style'] != 'deadline': rule('O14 piped on a failed promise', False, s, rets[op])
        last, gap = start, None
    for s in mine:
        waits = s['style'] != 'oneway' and exits.get(s['pid'], {'t': NEVER})['t'] > END and s['t'] < END - 30 * S
        if waits and span_of(h['tenant'])[0] == NEVER: rule('O6 every call is answered', s['op'] in rets, s, began(s['op']), h)
        if s['deadline'] and s['op'] in rets and s['who'].startswith('client'):
            rule('O11 an answer by the deadline', rets[s['op']]['t'] < s['deadline'] + S, s, rets[s['op']])
    first = next((began(s['op']) for s in mine if began(s['op'])), None)
    if first and h['origin']['after']:
        giver, count = h['origin']['after']
        for s in on_handle.get(giver, [])[:count]:
            if (start := began(s['op'])): rule('H4 no overtaking', start['t'] <= first['t'] or h['is_role'], s, start, first, h)
    if h['how'] in ('piped', 'piped role', 'piped open') and err(h['by']) in ('Failed', 'Refused', 'Revoked', 'Cancelled', 'NotDelivered'):
        rule('O14 piped on a failed promise', not first, h, rets[h['by']], first)

waits = []
for op, e in opens.items():
    if op not in rets: continue
    ret, (may, must) = rets[op], span(e['g'])
    if not fault_in(e['t'], ret['t'], pauses): rule('T5 an open ends in bounded time', ret['t'] < e['t'] + 30 * S, e, ret)
    if e['t'] > must + 5000:
        rule('T2 a dead ticket opens nothing', 'err' in ret, e, ret, must)
        if not fault_in(e['t'] - 25 * S, ret['t']) and not overloads: rule('T2 a dead ticket is Refused', ret.get('err') in ('Refused', 'Revoked'), e, ret)
    elif ret['t'] < may:
        rule('T1/K2/K3 a standing ticket is not refused', ret.get('err') not in ('Refused', 'Revoked', 'Invalid'), e, ret)
        if MODE == 'rolling' and not e['piped']: rule('M10/M12 tickets work throughout', 'ok' in ret, e, ret)
        elif not fault_in(e['t'] - 15 * S, ret['t']) and not overloads: rule('K5/T5 a standing ticket opens', 'ok' in ret, e, ret)
        if 'ok' in ret: waits.append(ret['t'] - e['t'])
    if 'err' in ret: errors['open: ' + ret['err'], re.sub(r'[0-9a-f]{8,}|\bo\d+|[\d.]+', '#', ret['why'])[:110]] += 1

# Saved state. A claim is something that a holder was shown: (object, list, position, operation).
WRITES = {'put_on': (0, 1), 'put_and_tell': (0, 1), 'put': (0, 1), 'put_then': (0, 1), 'append': (0, 1), 'put_slowly': (0, 2), 'mark': (1, 1), 'mark_slowly': (1, 2)}
claims, shown, soft = {}, collections.defaultdict(list), []
def claim(obj, which, length, op, e):
    if length:
        other = claims.setdefault((obj, which, length), (op, e))
        rule('S1/S2/K2/C12 what was shown stays', other[0] == op, obj, which, length, op, e, other)
        shown[obj, which].append((e['t'], length, e))
dumps = groups(events['dump'], lambda e: e['obj'])
for op, ret in rets.items():
    if op not in sends or not isinstance(ret.get('ok'), list): continue
    s, (rows, last, marks, mark) = sends[op], ret['ok']
    h = handles[s['h']]; obj = h['origin']['obj']
    claim(obj, 0, rows, last, ret)
    if s['m'].startswith('read') or s['m'] in ('next', 'linger'): soft.append((obj, marks, mark, ret))
    else: claim(obj, 1, marks, mark, ret)
    if h['span'][1] < NEVER and op in starts and s['m'] in ('next', 'read_slowly', 'mark_slowly', 'put_slowly'):
        newer = [it for it in (last, mark) if it != op and it in starts and starts[it]['t'] > h['span'][1] + 20_000]
        rule('R6 no late data', not newer, s, ret, h, h['span'])
for sub, heard in groups(events['heard'], lambda e: e['sub']).items():
    h = handles[sends[sub]['h']]; obj = h['origin']['obj']
    at = (rets.get(sub, {}).get('ok') or [heard[0]['from']])[0]
    for e in heard:
        claim(obj, 0, e['to'], e['op'], e)
        rule('O2/S1 a listener hears no gap' if is_watched(h) else 'C13 a subscriber hears no gap', e['from'] == at, e, at, h); at = e['to']
        if e['op'] in sends and is_watched(h):
            rule('O13 trace', e['trace'] == (f"{e['op']:032x}" if sends[e['op']]['style'] == 'trace' else None), e, sends[e['op']])
        made = starts.get(e['op']) or sends.get(e['op'])
        if h['span'][1] < NEVER and made:
            rule('R7 a revoked listener hears nothing new' if is_watched(h) else 'C16 a revoked subscriber hears nothing new',
                 made['t'] < h['span'][1] + 20_000, e, made, h, h['span'])
        if h['span'][1] < NEVER and is_watched(h) and e['t'] > h['span'][1] - S:
            rule('T18 no notice starts once the revocation has returned', e['t'] < h['span'][1] + 20_000 or frozen(e), e, made, h, h['span'], cause(h))
        if h['h'] in left: rule('L5/O17 nothing starts at a peer that has left', e['t'] < left[h['h']]['t'], e, left[h['h']])
for obj, some in dumps.items():
    for e in some:
        for which, items in enumerate([e['rows'], e['marks']]):
            for at, op in enumerate(items): claim(obj, which, at + 1, op, {k: e[k] for k in ('e', 't', 'who')})
for obj, marks, mark, ret in soft:
    if (obj, 1, marks) in claims: rule('S2 a reader sees saved marks', claims[obj, 1, marks][0] == mark, obj, marks, ret)
floors = {}
for key, some in shown.items():
    some.sort(key=lambda it: it[0]); best, floors[key] = (0, None), ([], [])
    for t, length, e in some:
        if length > best[0]: best = (length, e); floors[key][0].append(t); floors[key][1].append(best)
def floor(obj, which, t):
    times, lengths = floors.get((obj, which), ([], []))
    at = bisect.bisect_left(times, t)
    return lengths[at - 1] if at else (0, None)
for e in events['start']:
    for which in 0, 1:
        least, witness = floor(e['obj'], which, e['t'])
        rule('S2/K7 no later call sees older state', e['seen'][2 * which] >= least or frozen(e), e, witness)
for op, s in sends.items():
    if s['m'] in ('read text', 'subscribe') and 'ok' in rets.get(op, {}):
        least, witness = floor(handles[s['h']]['origin']['obj'], 0, s['t'])
        rule('S2/K7 no later call sees older state', rets[op]['ok'][0] >= least, s, rets[op], witness)
saved = {}
for obj, some in dumps.items():
    saved[obj] = (some[-1], collections.Counter(some[-1]['rows'] + some[-1]['marks']), {op: at for at, op in enumerate(some[-1]['rows'])})
for h in events['handle']:
    if h['origin']['obj'] not in saved: continue
    (dump, times, places), place, missing = saved[h['origin']['obj']], -1, None
    for s in on_handle.get(h['h'], []):
        if s['m'] not in WRITES: continue
        op, ret = s['op'], rets.get(s['op'], {})
        rule('S5/S7 a change is whole or absent', times[op] in (0, WRITES[s['m']][1]), s, times[op], ret)
        is_own = op in starts or not is_watched(h)
        if ('ok' in ret or ret.get('why', '').endswith('failed as asked') and is_own) and ret['t'] < dump['began']:
            rule('S1/K2/M11 an acknowledged change is kept', times[op], s, ret, starts.get(op))
        if s['how'] >= 2 and op in starts: rule('S3 a panic is undone' if s['how'] == 2 else 'S4/S7 an unsavable change is undone', not times[op] and 'ok' not in ret, s, ret)
        if 'undone' in ret.get('why', ''):
            rule('S4/S6 what is called undone is', not times[op], s, ret)
        if ret.get('err') in DID_NOT_RUN: rule('O4/Q1 did not run', not times[op], s, ret)
        if op in places:
            rule('O1/S1 saved in send order', places[op] > place, s, h); place = places[op]
            rule('O2/S1 no gap in what is saved', not missing, missing, missing and rets.get(missing['op']), s, h); missing = None
        elif WRITES[s['m']][0] == 0 and s['how'] < 2 and (op in starts or not is_watched(h) and ret.get('err') != 'Overloaded'): missing = s
for op, notes in groups(events['noted'], lambda e: e['op']).items():
    rule('O1/S1 a late answer does not overtake', [e['part'] for e in notes] in ([1], [1, 2]), *notes)
    obj = starts[op]['obj']
    if obj in saved and notes[0]['t'] < saved[obj][0]['began']:
        rule('S1 a message leaves after its save', saved[obj][1][op], *notes)
for _, some in groups(events['relayed'], lambda e: (e['inst'], json.dumps(e['origin']))).items():
    arrived = [(e, starts[e['op']]) for e in some if e['op'] in starts]
    for e, start in arrived:
        claim(starts[e['cause']]['obj'], 0, e['row'], e['cause'], start)
        if (obj := starts[e['cause']]['obj']) in saved and start['t'] < saved[obj][0]['began']:
            rule('S1 a message leaves after its save', saved[obj][1][e['cause']], e, start)
        rule('O7 a refused send does not arrive', e['queued'], e, start)
        rule('A1/H3/T6 the right object', start['obj'] == e['origin']['obj'], e, start)
        dead = min(span(g)[1] for g in e['origin']['gates'])
        if dead < NEVER: rule('R1/R9 a kept reference ends with its grant', start['t'] < dead + 20_000 or frozen(start), e, start, dead)
for e in events['caller gone']:
    s = sends[e['op']]
    has_cause = s['style'] in ('deadline', 'cancel') or e['t'] > handles[s['h']]['span'][0] - S or 'ok' not in rets.get(e['op'], {})
    rule('O12 caller_gone has a cause', has_cause or handles[s['h']]['promised'] or fault_in(e['t'] - 15 * S, e['t']), e, s)
instances = {}
for e in events['identity']:
    for start in filter(None, [starts.get(s['op']) for s in on_handle.get(e['h'], [])][:1]):
        rule('A4 an identity names one object', instances.setdefault(e['identity'], (start['obj'], start['pid'])) == (start['obj'], start['pid']), e, start)
        rule('A4 an object has one identity', instances.setdefault(start['inst'], e['identity']) == e['identity'], e, start)
last_heard = {e['sub']: e['to'] for e in events['heard']}
for op, s in sends.items():
    h = handles[s['h']]
    if s['m'] == 'subscribe' and 'ok' in rets.get(op, {}) and h['span'][0] == NEVER and h['origin']['obj'] in saved:
        if not fault_in(s['t'] - 15 * S, END):
            rule('C13 a subscriber hears every line', last_heard.get(op, rets[op]['ok'][0]) == len(saved[h['origin']['obj']][0]['rows']), s, h)
paths = by('file', 'h')
for path, some in groups([s for s in events['send'] if s['h'] in paths], lambda s: paths[s['h']]['path']).items():
    possible = {None}
    for s in some:
        ret = rets.get(s['op'], {})
        if s['m'] == 'put file': possible = {s['op']} if 'ok' in ret else possible | {s['op']} if ret.get('err') not in DID_NOT_RUN else possible
        elif 'ok' in ret or 'no such file' in ret.get('why', ''):
            rule('C14/S2 a file is as last put', ret.get('ok') in possible, s, ret, possible); possible = {ret.get('ok')}

unloaded = by('unloaded', 'inst')
for obj, some in groups(events['start'], lambda e: e['obj']).items():
    past = set()
    for a, b in zip(some, some[1:]):
        if a['inst'] == b['inst']: continue
        past.add(a['inst'])
        rule('K7/T8 one instance at a time', b['inst'] not in past or frozen(b) or frozen(a), a, b)
        if a['pid'] == b['pid']: rule('T8 the last instance is dropped first', unloaded.get(a['inst'], {'t': NEVER})['t'] <= b['t'], a, b)

for e in events['objects']:
    for obj, made in by('created', 'obj').items():
        if objects[obj]['tenant'] != e['tenant']: continue
        if made['code'] == 0 and obj not in ending: rule('K2/C1 a created object is listed', obj in e['names'], made)
        if made['code'] in (65, 69): rule('C1 a create that says 65 or 69 made nothing', obj not in e['names'], made)
        if obj in ended: rule('T11/C9 a deleted object is not listed', obj not in e['names'], made)
labels = {it['label']: it for it in events['not minted']}
for e in events['listing']:
    listed = {row[0]: row for row in e['rows']}
    for g, it in grants.items():
        if it['tenant'] != e['tenant'] or it['kind'] == 'revocable': continue
        if it['t'] < e['began'] and e['t'] < span(g)[0]: rule('T10/C10 a standing grant is listed', g in listed, e['which'], e['t'], it)
        if span(g)[1] < e['began']:
            rule('T10/T11 an ended grant is not listed', g not in listed, e['which'], e['t'], it, span(g))
        if g in listed: rule('T10 label and parents', listed[g][1:] == [it['label'], it['parents'], 'open'] or listed[g][3] == 'expired', listed[g], it)
    for g, label, *_ in e['rows']:
        if g not in grants and label in labels: rule('C1 a mint that says 69 made nothing', labels[label]['code'] not in (65, 69, 77), g, labels[label])
for e in events['command']:
    if 'op' in e:
        rule('C1/C5 exit codes of call', (e['op'] in starts) == (e['code'] == 0) or e['code'] in (1, 76), e, starts.get(e['op']))
        if e['code'] == 77: rule('R16/T1 Revoked and Refused have a cause', e['t'] > span(e['g'])[0], e)
        if e['op'] in starts: rule('R1/R3/B6 revocation: no start after it', starts[e['op']]['t'] < span(e['g'])[1] + 20_000, e)
        if e['code'] == 0 and e['obj'] in saved and e['t'] < saved[e['obj']][0]['began']: rule('S1/K2/M11 an acknowledged change is kept', saved[e['obj']][1][e['op']], e)
    if 'no tenant' in e['err'] and tenants[e['tenant']]['node'] == e['node']:
        rule('C1/C8 a home knows its tenants', e['t'] > span_of(e['tenant'])[0], e)
    if e['code']:
        words = ' '.join(w for w in map(str, e['words'][:2]) if w.isalpha() and w.islower())
        errors[f"grano {words}: {e['code']}", re.sub(r'[0-9a-f]{8,}|\b[ot]\d+|[\d.]+', '#', e['err'].partition('"message":')[2].strip())[:130]] += 1
for k, some in groups(events['kept'], lambda e: e['k']).items():
    story, (may, must) = ''.join(e['what'][:2] for e in some[1:]), span(some[0]['g'])
    rule('O18 openings and breaks alternate', re.fullmatch('(opbr)*(ga|en|op|open)?', story), story, some[0])
    if some[-1]['what'] == 'gave up': rule('O18 gives up only on a dead ticket', some[-1]['t'] > may - 700_000, *some)
    if some[-1]['what'] == 'ended' and must < some[-1]['t'] - 15 * S and not fault_in(must - 25 * S, some[-1]['t']): rule('O18 ends after a revocation', False, *some)
freed = by('freed', 'cell')
for e in events['let go']:
    h, host, gone = handles[sends[e['cell']]['h']], starts[e['cell']]['pid'], freed.get(e['cell'], {'t': NEVER})['t']
    if e['got'] is not None: rule('L1/B5 not freed while held', e['got'] == e['cell'] and gone > e['began'], e)
    if min(exits[host]['t'], END) > e['t'] + 60 * S or gone < NEVER: rule('L2/B5 freed within 60 s', gone < e['t'] + 60 * S or fault_in(e['t'], e['t'] + 60 * S, pauses), e, h)
for e in events['exited']:
    was_hurt = fault_in(e['t'], e['t'], [it for it in faults if it[2]['kind'] == 'full'])
    rule('M20 a node does not end by itself', not e['had_ended'] or was_hurt, e)
    if e['how'] != 'SIGKILL': rule('M11/O17 a signal ends a node cleanly', e['code'] == 0, e)
for e in events['full']: rule('K12/M20 a full disk ends the node with 74', e['code'] == 74, e)
for op, s in sends.items():
    if s['m'] == 'cell' and op in starts and min(exits[starts[op]['pid']]['t'], END) > starts[op]['t'] + 125 * S:
        rule('L2/B5 freed after its holder or reply was lost', op in freed, s, starts[op], rets.get(op))
for e in events['ready']:
    rule('K3/K4/K5/M6/M13 ready again after a fault', not e['why'], e)
for e in events['ended']:
    if e['what'] in grants and not fault_in(e['began'] - 30 * S, e['t'], faults): rule('R5 a revocation is quick', e['t'] - e['began'] < 11 * S, e)

# A backup holds one instant: whatever began before something in it was acknowledged, is in it.
for drill in events['drill']:
    backup = by('backup', 'file')[drill['file']]
    def judge(holds, *what): rule('M1 a backup holds all that was acknowledged', holds, backup, *what)
    for g, state in drill['grants'].items(): rule('K14/M2 a restored grant is closed', state in ('closed', 'expired'), g, state)
    for g, it in grants.items():
        if tenants[it['tenant']]['node'] != backup['node']: continue
        if it['t'] < backup['began'] and drill['t'] < min(it['expiry'][0], *[grants[a]['expiry'][0] for a in ancestry(g)]) and span(g)[0] > backup['t']:
            judge(g in drill['grants'], it)
        if span(g)[1] < backup['began'] and it['kind'] == 'log': judge(g not in drill['grants'], it, span(g))
    inside = [e for e in events['drill dump'] if e['who'] == drill['file']]
    newest = max([starts[op]['t'] for e in inside for op in e['rows'][-1:] + e['marks'][-1:] if op in starts], default=0)
    for e in inside:
        checked['M3 a reopened grant opens'] += 1
        for which, items in enumerate([e['rows'], e['marks']]):
            judge(len(items) >= floor(e['obj'], which, backup['began'])[0], e['obj'], len(items), floor(e['obj'], which, backup['began']))
            rule('M1 a backup is of one instant', len(items) >= floor(e['obj'], which, newest)[0], backup, e['obj'], len(items))
            rule('M1 a backup holds only what was saved', all(claims.get((e['obj'], which, at + 1), [op])[0] == op for at, op in enumerate(items)), backup, e['obj'])

# A document records no start, and an async method records its first step, which may come later.
counts.judge(events, rule, starts, is_seen=lambda s: s['m'] in ('put', 'read'), is_forwarded=lambda h: h['is_role'],
             may_end=lambda h: min(h['span'][0], h['holder_gone']), harsh=[it for it in faults if it[2]['kind'] not in counts.PLANNED])

def brief(thing):
    if isinstance(thing, (list, tuple)): return [brief(it) for it in thing]
    if isinstance(thing, dict): return {k: brief(v) for k, v in thing.items() if v not in (None, False, [], NEVER) and k not in ('holders', 'pid')}
    return round((thing - T0) / S, 4) if isinstance(thing, (int, float)) and T0 <= thing < T0 + 3000 * S else thing
print(f"{MODE} {RUN['seed']}: {len(sends)} messages, {len(starts)} starts, {len(opens)} opens, {len(grants)} grants, {len(faults)} faults")
print('faults:', ', '.join(f"{f['kind']} {f['node']} {brief(a):.1f}-{brief(b):.1f}" for a, b, f in faults if f['kind'] != 'move'))
print(f"slowest open {max(waits) / S:.1f} s; revocation {max([e['t'] - e['began'] for e in events['ended']]) / S:.1f} s; "
      f"stop {max(e['t'] - e['began'] for e in events['exited']) / S:.1f} s; readiness {max(e['t'] - e['began'] for e in events['ready']) / S:.1f} s")
if os.environ.get('ERRORS'):
    for (kind, why), count in sorted(errors.items()): print(f'{count:8} {kind}: {why}')
if not os.environ.get('QUIET'):
    for name, count in sorted(checked.items()): print(f'{count:8} {name}')
json.dump(checked, open(os.environ.get('COUNTS', sys.argv[1] + '/counts.json'), 'w'))
for (name, known), cases in sorted(broken.items(), key=str):
    print(f"{f'KNOWN ({known})' if known else 'VIOLATED'} {name}: {len(cases)} of {checked[name]}")
    for evidence in [] if known else cases[:: max(1, len(cases) // SHOWN)][:SHOWN]:
        print('  -', '\n    '.join(json.dumps(brief(it), default=str).replace('"', '') for it in evidence if it is not None))
sys.exit(any(not known for _, known in broken))
