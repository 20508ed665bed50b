#!/usr/bin/env python3
"""Usage: check_clients.py FOLDER. Judges a record of `LOAD=clients run.py`. Exits 1 if a promise was broken, and 2 if the run proved too little."""
import collections, glob, itertools, json, os, sys, zlib

S, NEVER, events = 10**6, float('inf'), collections.defaultdict(list)
for file in glob.glob(f'{sys.argv[1]}/*.rec'):
    for line in open(file):
        if line.endswith('\n'): e = json.loads(line); e.setdefault('pid', int(file[:-4].rpartition('-')[2])); events[e['e']].append(e)
for some in events.values(): some.sort(key=lambda e: e['t'])
RUN, END = events['run'][0], events['stop'][0]['t']
checked, broken, notes = collections.Counter(), collections.defaultdict(list), collections.Counter()
def rule(name, holds, *evidence):
    checked[name] += 1
    if not holds: broken[name].append(evidence)
def by(name, key): return {e[key]: e for e in reversed(events[name])}
def grouped(name, key):
    found = collections.defaultdict(list)
    for e in events[name]: found[e[key]].append(e)
    return found

healed, grants, ending, ended, handles = by('healed', 'id'), by('grant', 'g'), by('ending', 'what'), by('ended', 'what'), by('open', 'h')
faults = [(f['t'], healed[f['id']]['t'] if f['id'] in healed else NEVER, f) for f in events['fault']]
harsh = [it for it in faults if it[2]['kind'] not in ('term', 'drain', 'move')]
crashes = [it for it in harsh if it[2]['kind'] not in ('int', 'nap', 'client', 'lonely')]
def fault_in(begin, end, some=faults): return any(a <= end and begin <= b for a, b, _ in some)
killed = {e['pid'] for e in events['exited'] if e['node'] is None}
def span(g):
    """From when a grant may have ended, and from when it must have."""
    it = grants[g]
    names = [g, it['obj'], it['tenant'], it['account']]
    may, must = (min([some[name]['t'] for name in names if name in some], default=NEVER) for some in (ending, ended))
    return (min(may, it['began'] + (it['life'] - .7) * S), min(must, it['t'] + (it['life'] + .02) * S)) if it['life'] else (may, must)

texts = {e['obj']: e for e in events['text']}
lines = {obj: e['text'].split('\n')[:-1] for obj, e in texts.items()}
def is_final(obj): return obj in texts and texts[obj]['began'] > END
sends = {f"{e['h']}:{e['n']}": e for e in events['send']}
answers = {f"{e['h']}:{e['n']}": e for e in events['answer'] + events['unsent']}
# A line started no earlier than any line before it was sent.
place, earliest, sums = {}, {}, {}
for obj, some in lines.items():
    floor, sums[obj] = 0, list(itertools.accumulate(some, lambda crc, line: zlib.crc32(f'{line}\n'.encode(), crc), initial=0))
    for number, line in enumerate(some, 1):
        rule('B3 at most once', line not in place, obj, line)
        rule('B2 each line was sent to that document', line in sends and handles[sends[line]['h']]['obj'] == obj, obj, line)
        place[line] = number; earliest[line] = floor = max(floor, sends.get(line, {'t': 0})['t'])
acknowledged = collections.defaultdict(list)
for line, e in answers.items():
    if 'ok' in e and sends[line]['way'] == 'call': acknowledged[handles[e['h']]['obj']].append((e['t'], e['ok'], line))
for obj, some in acknowledged.items():
    rule('S2 no number is given twice', len({it[1] for it in some}) == len(some), obj)
    for t, number, line in some:
        if is_final(obj) or obj in texts and t < texts[obj]['began']: rule('K1/S1 an acknowledged line is saved in its place', place.get(line) == number, answers[line], obj, place.get(line))

BREAKS, sent, told, opened, breaks = ('NotDelivered', 'OutcomeUnknown'), grouped('send', 'h'), grouped('answer', 'h'), by('opened', 'h'), by('broken', 'h')
unsent = grouped('unsent', 'h')
for h, handle in handles.items():
    obj, (may, must), grant = handle['obj'], span(handle['g']), grants[handle['g']]
    heard = told[h] + unsent[h] + [it[h] for it in (opened, breaks) if h in it]
    errors = [e for e in heard if 'err' in e and sends.get(f"{h}:{e.get('n')}", {}).get('way') != 'narrowed']
    broke = min((e['t'] for e in errors if e['err'] in BREAKS), default=NEVER)
    if handle['t'] > must:
        rule('T2 a revoked ticket never opens', not any('ok' in e for e in heard), handle, heard[:3])
        if errors and not fault_in(handle['t'] - 25 * S, errors[0]['t']): rule('T2 it is Refused', errors[0]['err'] in ('Refused', 'Revoked'), handle, errors[0])
    for e in errors:
        notes[f"{handle['language']} {e['err']}"] += 1
        rule('J2 didNotRun is as tabled', e['did_not_run'] == (e['err'] not in ('OutcomeUnknown', 'TimedOut', 'Interrupted', 'Failed')), e)
        if e['err'] in ('Refused', 'Revoked'): rule('B6 Refused and Revoked have a cause', e['t'] >= may, e, handle)
        elif e['err'] == 'Invalid': rule('O2 Invalid has a cause', grant['is_viewer'], e, handle)
        elif e['t'] < may:
            rule('O9 no error without a fault', fault_in(handle['t'] - 25 * S, e['t']), e, handle)
            if handle['kind'] == 'document' and e['err'] in BREAKS and not fault_in(handle['t'] - 25 * S, e['t'], harsh): notes['a document broke at a planned stop or move: ' + e['why']] += 1
    last, gap, missing, accepted = 0, None, [], 0
    for s in sent[h]:
        answer = answers.get(line := f"{h}:{s['n']}", {})
        if s['way'] != 'oneway' and s['pid'] not in killed: rule('O5 each call is answered', answer, s, handle)
        if s['t'] > must and s['way'] != 'flush': rule('B6 nothing works after a revocation', 'ok' not in answer and line not in place, s, answer, handle)
        if s['t'] > broke and s['way'] != 'flush': rule('O3 a broken reference stays broken', 'ok' not in answer and line not in place, s, answer, handle)
        if s['way'] == 'read' and 'ok' in answer:
            length, crc = answer['ok']
            rule('S2 a read shows all that was acknowledged', length >= max((it[1] for it in acknowledged[obj] if it[0] < s['t']), default=0), s, answer)
            if is_final(obj): rule('S1 a read shows only what is saved', sums[obj][length:length + 1] == [crc], s, answer)
        if s['way'] in ('read', 'flush'): continue
        if s['way'] == 'narrowed' or grant['is_viewer']: rule('R1 a viewer cannot append', 'ok' not in answer and line not in place, s, answer); continue
        if answer.get('did_not_run'): rule('O2 what did not run never does', line not in place, s, answer)
        if line in place:
            rule('B3 in order', place[line] > last, s, handle); last = place[line]
            rule('O1 no gap', not gap, gap, s, handle)
            if must < NEVER: rule('B6 nothing starts after a revocation', earliest[line] < must, s, handle)
            if broke < NEVER: rule('B3 nothing starts after a break', earliest[line] < broke, s, handle)
        elif answer.get('err') not in ('Overloaded', 'Interrupted'): gap = gap or s
        if s['way'] == 'oneway' and not answer: accepted += 1; missing += [s] * (line not in place)
    final = answers.get(f'{h}:1000')
    if not (accepted and final and is_final(obj)): continue
    counted = max((e['lost'] for e in errors), key=sum, default=[0, 0])
    notes['one-way accepted'] += accepted; notes['one-way missing'] += len(missing); notes['one-way counted as not started'] += counted[0]; notes['one-way counted as unconfirmed'] += counted[1]
    # The oldest that are missing are those that no count covers. One that has started is lost with a host that crashes before it is saved.
    uncounted = missing[:max(0, len(missing) - sum(counted))]
    unsaved = [s for s in uncounted if fault_in(s['t'] - 3 * S, s['t'] + 3 * S, crashes)]
    notes['one-way started, and lost in a crash'] += len(unsaved)
    rule('E1 each accepted one-way message is saved or counted', len(unsaved) == len(uncounted), handle, uncounted[:2], counted, final)
    rule('E2 no count is too high', all(e['lost'][0] <= len(missing) and sum(e['lost']) <= accepted for e in errors), handle, counted, len(missing))
    if not fault_in(handle['t'] - 25 * S, final['t'], harsh) and may > final['t']: rule('E3 planned faults leave none unconfirmed', not counted[1], handle, counted, errors[:1])

items, stops = grouped('item', 'f'), by('unfollowed', 'f')
for e in events['follow']:
    got, (may, must), stop = [it['line'] for it in items[e['f']]], span(e['g']), stops.get(e['f'])
    rule('F6 positions have no gap or repeat', [int(it['at'].split('-')[0]) for it in items[e['f']]] == list(range(1, len(got) + 1)), e)
    if must < NEVER: rule('F4/T7 no data after a revocation', all(sends[line]['t'] < must and earliest.get(line, 0) < must for line in got) and (e['t'] < must or not got), e)
    if stop: rule('J8 a follower ends only with its access', stop['t'] >= may, e, stop)
    elif must < END - 30 * S and e['pid'] not in killed: rule('J8 a revocation ends a follower', False, e)
    if is_final(e['obj']):
        rule('F6 a follower gets only saved lines', got == lines[e['obj']][:len(got)], e)
        if not stop and may == NEVER and e['pid'] not in killed: rule('F6/J8 a follower gets every line', len(got) == len(lines[e['obj']]), e, len(got), len(lines[e['obj']]))
for e in events['object']:
    if e['obj'] in acknowledged and not {e['obj'], e['tenant']} & set(ending): rule('B6 each standing document is read at the end', is_final(e['obj']), e)
for c in range(4): rule('J1 each client finishes its work', os.path.exists(f'{sys.argv[1]}/idle-client{c}'), c)
for e in events['ready']: rule('K7/K9/C3 ready again after a fault', not e['why'], e)
for e in events['exited']: rule('C5 no node ends by itself or hangs', not e['had_ended'] and e['code'] != 'hung', e)

def brief(it):
    if isinstance(it, dict): return {k: round((v - RUN['t']) / S, 3) if k in ('t', 'began') else v for k, v in it.items()}
    return [brief(each) for each in it] if isinstance(it, list) else it
print(f"{RUN['mode']} {RUN['seed']}: {len(sends)} messages, {len(handles)} opens, {len(events['item'])} items, {len(grants)} grants, {sum(e['code'] == 0 for e in events['moved'])} moves")
print('faults:', ', '.join(f"{f['kind']} {f['node']} {(a - RUN['t']) / S:.1f}-{(b - RUN['t']) / S:.1f}" for a, b, f in faults if f['kind'] != 'move'))
for name in sorted(checked):
    if name not in broken: print(f'held {name}: {checked[name]}')
for name in sorted(notes): print(f'note {name}: {notes[name]}')
for name, cases in sorted(broken.items()):
    print(f'VIOLATED {name}: {len(cases)} of {checked[name]}')
    for evidence in cases[::max(1, len(cases) // 3)][:3]: print('  -', '\n    '.join(json.dumps(brief(it)).replace('"', '') for it in evidence))
writers = {line[0] for some in acknowledged.values() for _, _, line in some}
sys.exit(1 if broken else 2 * (writers != {'j', 'p'} or not checked['T2 a revoked ticket never opens']))
