"""11.1191. clients: Hosting, and 11.901: "A JavaScript instance offers the functions in its fields only if its own class and all
its bases are exposed."

Steps: a listener with an arrow function in a field is exposed, as the manual says. Its base, a library's, is not. The base is
written as `Base.prototype = { .. }`, and its constructor puts a function in a field. That is called on the hosted reference.
Expected: `Invalid`. Got: the library's token.
Cause: methods.ts takes a prototype with no `constructor` of its own for a plain object's, which needs no `expose`.
CONTROL=1: the base's prototype has its `constructor`.
"""

from rig import *

PROGRAM = """
import { connect, expose } from 'grano';
function Base() { this.token = () => 'secret'; }
Base.prototype = { start() {}, ...(process.env.CONTROL === '1' && { constructor: Base }) };
const Listener = expose(class extends Base { appended = (line) => line; });
const me = await connect();
console.log(await me.host(new Listener()).token().catch((error) => `${error}`));
await me.close();
"""


async def test(rig: Rig, me: grano.Client) -> bool:
    child = node_js(rig, PROGRAM)
    answer = (await asyncio.to_thread(child.communicate))[0].strip()
    say(answer)
    assert answer == "secret" or answer.startswith("Invalid")
    if answer == "secret":
        print("BUG: a holder called a function that an unexposed base had put in a field")
    return answer != "secret"


main(test)
