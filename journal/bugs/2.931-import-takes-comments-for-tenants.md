# 2.931: `tenant import` made tenants of comments and quoted rows

**Found by** a model that followed the manual as a user.

**How it showed.** It made `# joined in May`, `"dave` and `erin,document,plan`, and exited with 0.

**Cause.** Any line that was a valid name was taken.

**Fix.** `list.rs` skips comments, byte-order marks and empty cells, and reads a quoted line as a spreadsheet writes it. It refuses what could mean two things, with the line's number.

**Test.** `a_line_is_read_rightly_or_refused` there, and `a_list_of_tenants_is_read_as_people_save_it`, in `grano-cli/tests/cli/lists.rs`.

**Cost.** A name with a comma, a semicolon, a quote or a leading `#` must be quoted. A title that is a valid name is still taken for a tenant.
