"""`tenant import` makes tenants of comments and of a spreadsheet's rows, and says that all is well.

Promise (operating.md): the file has "lines like carol/document/plan".
Steps: import a list with a `#` comment, a row that a spreadsheet has quoted, and one with commas.
Expected: they are understood, or refused with their line, as a byte-order mark or a stray space is.
Got: exit 0, and the tenants `# joined in May`, `"dave` and `erin,document,plan`. Dave's ticket opens `plan"` of `"dave`.
CONTROL=1: the list has only plain lines.
"""

from rig import *


def main():
    with Site(os.environ["GRANO"], 1).up() as s:
        odd = "" if CONTROL else '# joined in May\n"dave/document/plan"\nerin,document,plan\n'
        open(s.dir + "/list", "w").write("carol/document/plan\n" + odd)
        s.show(0, "tenant", "import", "list", "--out", "tickets")
        names = [t["name"] for t in json.loads(s.run(0, "tenant", "list", "--json"))]
        if wrong := [n for n in names if not n.isalpha()]:
            return f"it made the tenants {wrong}"


verdict(main)
