// Shows the document whose ticket follows the `#` of the page's address. Browsers never send that part to a server.
import { connect, Refused, Revoked } from 'grano';
import { type Holder, OpenDoc, type Role } from './doc.js';

const TITLES = { viewer: 'Can read', commenter: 'Can comment', editor: 'Can edit', owner: 'Owner' };

/** A ticket allows what all its roles do. */
function least(roles: Role[]): Role | 'owner' {
  return (['viewer', 'commenter', 'editor'] as const).find((role) => roles.includes(role)) ?? 'owner';
}

const mayEdit = (role: Role | 'owner') => role === 'editor' || role === 'owner';

const part = (id: string) => document.getElementById(id) as HTMLElement;
const input = (id: string) => part(id) as HTMLInputElement;
const reason = (error: unknown) => (error as Error).message;

/** A string becomes text, and never markup. */
function element(tag: keyof HTMLElementTagNameMap, ...content: (string | Node)[]): HTMLElement {
  const made = document.createElement(tag);
  made.append(...content);
  return made;
}

function showStatus(state: 'live' | 'waiting' | 'ended', text: string): void {
  // A screen reader would say it again.
  if (part('status').textContent === text) return;
  Object.assign(part('status'), { className: state, textContent: text });
}

/** Shows only the controls that the ticket's role can use. The host is what enforces that. */
function offer(role: Role | 'owner'): void {
  part('write').hidden = part('sharing').hidden = !mayEdit(role);
  part('access').hidden = role !== 'owner';
}

function onSubmit(form: string, act: () => void): void {
  part(form).addEventListener('submit', (event) => {
    event.preventDefault();
    act();
  });
}

function report(what: string): (error: unknown) => void {
  return (error) => part('problem').replaceChildren(`Could not ${what}: ${reason(error)}`);
}

let lastWrite = Promise.resolve();

/** Each line waits for the one before, so that they keep their order through a break. */
function write(doc: OpenDoc): void {
  const [line, note] = [input('line').value, element('small', 'Saving…')];
  const row = part('unsaved').appendChild(element('li', line, note));
  input('line').value = '';
  lastWrite = lastWrite.then(async () => {
    try {
      await doc.append(line);
      row.remove();
    } catch (error) {
      // An earlier try may have worked.
      note.textContent = `This may not have been saved: ${reason(error)}`;
    }
  });
}

async function invite(doc: OpenDoc): Promise<void> {
  const name = input('name').value;
  const role = input('may-edit').checked ? 'editor' : 'viewer';
  input('name').value = part('problem').textContent = '';
  const ticket = await doc.once((it) => it.invite(name, role));
  part('invited').textContent = `Give ${name} this link`;
  input('link').value = new URL(`#${ticket}`, location.href).href;
  part('invitation').hidden = false;
  input('link').select();
  await listHolders(doc);
}

async function revoke(doc: OpenDoc, { share }: Holder): Promise<void> {
  part('problem').textContent = '';
  part('who').focus();
  await doc.insist((it) => it.unshare(share.id));
  part('invitation').hidden = true;
  await listHolders(doc);
}

function holderRow(doc: OpenDoc, holder: Holder): HTMLElement {
  const { label, roles } = holder.share;
  const isDirect = !holder.saved_by && !holder.through;
  const name = label || (holder.saved_by ? 'A folder' : 'Somebody');
  const role = isDirect ? TITLES[least(roles)] : 'Through a share';
  const row = element('li', element('div', element('bdi', name), element('small', role)));
  row.className = 'row';
  if (isDirect && roles.length > 0) {
    const button = row.appendChild(element('button', 'Revoke'));
    button.ariaLabel = `Revoke ${name}`;
    button.onclick = () => revoke(doc, holder).catch(report(`revoke ${name}`));
  }
  return row;
}

const rows = new Map<string, HTMLElement>();

/** Rows that stay are left alone, so that none loses the keyboard's focus or moves under the pointer. */
async function listHolders(doc: OpenDoc): Promise<void> {
  if (part('access').hidden) return;
  const holders = new Map((await doc.insist((it) => it.who())).map((it) => [String(it.share.id), it]));
  for (const [id, row] of rows) if (!holders.has(id) && rows.delete(id)) row.remove();
  for (const [id, holder] of holders) {
    if (!rows.has(id)) rows.set(id, part('holders').appendChild(holderRow(doc, holder)));
  }
}

async function show(ticket: string): Promise<void> {
  if (!ticket) throw new Error('this link has no ticket. Ask for an invitation.');
  const doc = new OpenDoc(await connect(), ticket);
  onSubmit('write', () => write(doc));
  onSubmit('invite', () => invite(doc).catch(report('invite')));
  await doc.follow({
    live(roles) {
      offer(least(roles));
      showStatus('live', mayEdit(least(roles)) ? 'Live' : 'Live, read-only');
      // Editors invite people too, so the list can change at any time.
      listHolders(doc).catch(report('list who has access'));
    },
    reconnecting: () => showStatus('waiting', 'Reconnecting…'),
    add: (line) => part('lines').append(element('li', line)),
    clear: () => part('lines').replaceChildren(),
  });
}

addEventListener('hashchange', () => location.reload());
addEventListener('beforeunload', (event) => part('unsaved').hasChildNodes() && event.preventDefault());
show(location.hash.slice(1)).catch((error) => {
  const hasEnded = [error, error.cause].some((it) => it instanceof Revoked || it instanceof Refused);
  offer('viewer');
  showStatus('ended', hasEnded ? 'Your access has ended.' : `Cannot show the document: ${reason(error)}`);
});
