# 4.542: `user()` named somebody behind two logins

**Fixed.** It left out other tenants' logins, and those that another node or a move had put on, before it counted. So Bob's call on a reference that Alice had left for him could bear her name. It now counts every login among the gates first. A review found it by reading.

The tests are `a_login_of_another_tenant_or_at_another_node_counts_as_a_second` and `a_reference_behind_two_logins_names_nobody_after_it_has_followed`.
