"""Accounts for every accepted one-way message: it started, or its sender's count includes it.

Counts are totals for a reference, and one peer's handles to one object may be one reference. So a count must cover its
own handle's losses, and may call no more `not_started` than all such handles lost."""
import collections, re

S, NEVER = 10**6, float('inf')
KNOWN_BY = 45 * S  # By then a sender's node knows of the loss of a message whose handle was dropped.
PLANNED = ('move', 'drain', 'term', 'int')
HEARD = 'has moved|was removed|been removed|not on that node|shut down|shutting down|not serving'

def judge(events, rule, starts, is_seen, may_end, is_forwarded, harsh):
    """`is_seen(send)` says whether a start would have been recorded at once. `harsh` are the faults that nobody planned."""
    def groups(some, key):
        found = collections.defaultdict(list)
        for e in some: found[key(e)].append(e)
        return found
    refused, handles = {e['op']: e['t'] for e in events['ret'] if 'err' in e}, {h['h']: h for h in events['handle']}
    accepted = groups([s for s in events['send'] if s['style'] == 'oneway' and s['op'] not in refused], lambda s: s['h'])
    turned_down = groups([s for s in events['send'] if s['style'] == 'oneway' and s['op'] in refused], lambda s: s['h'])
    counts, dropped = groups(events['count'], lambda e: e['h']), {e['h']: e['t'] for e in events['dropped']}
    broke, last_words = {e['h']: e['t'] for e in events['broken']}, {e['pid']: e for e in events['untold']}
    asked, end = {e['h'] for e in events['asking']}, events['end'][0]['t']
    died = {e['pid']: e['began'] for e in events['exited'] if e['t'] < end}
    removed = {e['what']: e['t'] for e in reversed(events['ending'])}
    # What a saved object sends on a reference that it keeps.
    relayed = collections.Counter((e['pid'], e['origin']['obj']) for e in events['relayed'] if e['queued'] and e['op'] not in starts)
    kept = collections.Counter((e['pid'], e['origin']['obj']) for e in events['relayed'] if e['queued'])
    def missing(h, upto=NEVER, at=NEVER):
        return [s for s in accepted[h['h']] if s['n'] <= upto and s['t'] <= at and is_seen(s) and (s['op'] not in starts or starts[s['op']]['t'] > at)]
    def born(h): return born(giver) if (giver := handles.get((h['origin']['after'] or [0])[0])) and giver['pid'] == h['pid'] else h['t']
    total, owed = collections.Counter(), collections.defaultdict(list)
    for (pid, _, obj), family in groups(events['handle'], lambda h: (h['pid'], h['peer'], h['origin']['obj'])).items():
        losers = [(h, n) for h in family if (n := sum(s['op'] not in starts for s in accepted[h['h']]))]
        silent, surplus, sent = [], 0, sum(len(accepted[h['h']]) for h in family) + kept[pid, obj] * bool(family[0]['tenant'])
        for h in family:
            own, mine = missing(h), counts[h['h']]
            total.update(accepted=sum(map(is_seen, accepted[h['h']])), lost=len(own))
            # A reference that had broken before this handle began is another one.
            most = sum(n for it, n in losers if it is h or broke.get(it['h'], NEVER) >= born(h)) + relayed[pid, obj] * bool(h['tenant'])
            for c in mine:
                least = missing(h, c['upto'] or NEVER, c['t'])
                about = (c, f'{len(least)} had not started, {len(own)} to {most} never did', h, *least[:2])
                rule('E1 a one-way message has started, or is in the count', len(least) <= c['not_started'] + c['unconfirmed'], *about)
                if c['not_started']: rule('E2 what is counted as not started never starts', c['not_started'] <= most, *about)
                # Another thread may have been in the middle of a send, which was then refused.
                underway = c['unconfirmed'] > 0 and any(s['t'] <= c['t'] < refused[s['op']] + S // 10 for it in family for s in turned_down[it['h']])
                rule('E2 a count has only messages that were accepted', c['not_started'] + c['unconfirmed'] <= sent + underway, f'{sent} accepted', *about)
                # A reference that goes on working has had no crash to leave a start in doubt.
                if c['err'] == 'Failed' and c['by'].endswith('flush') and h['how'] in ('open', 'agent', 'wrapped'):
                    rule('E2 a flush on a working reference fails only at a loss', most, *about)
                if c['err'] not in ('NotDelivered', 'OutcomeUnknown') or not accepted[h['h']] or is_forwarded(h): continue
                is_troubled = any(a <= c['t'] and born(h) - 25 * S <= b for a, b, _ in harsh)
                is_calm = not is_troubled and c['t'] < may_end(h)
                # Her own removal gives the same words, also while her host is silent.
                has_heard = re.search(HEARD, c['why']) and not (removed.get(h['tenant'], NEVER) < c['t'] and is_troubled)
                if has_heard or is_calm and not re.search('panic|failed save', c['why']):
                    rule('E3 the count is exact after a planned cut', c['unconfirmed'] == 0, *about,
                         known='4.97' if 'not serving' in c['why'] and not ('flush' in c['by'] and c['upto'] >= accepted[h['h']][-1]['n']) else None)
                    total.update(pinned=len(own) == most > 0)
            told = max((c['not_started'] + c['unconfirmed'] for c in mine), default=0)
            total.update(told=min(told, len(own))); surplus += max(0, told - len(own))
            if pid in last_words and h['h'] in dropped and (pid not in died or dropped[h['h']] + KNOWN_BY < last_words[pid]['t']):
                silent += own[told:]
            if h['h'] in asked and pid not in died:
                rule('E1 a last flush is answered', any(c['by'] == 'last flush' for c in mine), h)
        owed[pid] += silent[surplus:]
    for pid, some in owed.items():
        if some: rule('E4 a node counts the losses that nobody was told of', len(some) <= last_words[pid]['not_started'] + last_words[pid]['unconfirmed'],
                      len(some), last_words[pid], *some[:3])
    print(f"one-way: {total['accepted']} accepted, {total['lost']} lost: {total['told']} told, {sum(map(len, owed.values()))} left to their node, "
          f"and the rest told on an equal handle or just before their sender died; {total['pinned']} counts of a planned cut had to equal a loss")
