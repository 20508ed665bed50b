# 6.902: a revoked share was saved again, and then outlasted the logout

**Found by** a model that read the manual and the journal for faults.

**How it showed.** Alice handed Bob a live reference through her login, and he saved it. She revoked his share. He saved the reference again, she logged out, and he went on writing.

**Cause.** His live reference has the very gates that hers has, so nothing ends it before her login does.

**Fix.** That revocation leaves a bar on the login with its tenant. A save through a login asks the tenants of all its grants, and is refused as `Revoked` if one has a bar. It asks after its own share is listed, so a save that races the revocation is either stopped or can be seen.

| Option | Verdict |
|---|---|
| A gate for each hand-over | The host does not see a hand-over between two tenants of one node. |
| Tell the login's tenant of each such revocation | It would rest on that message arriving, and any node that Alice has called could bar her login. |
| Bar the whole login, whoever saved | A stranger who only claims it could bar it. Her bar stops only references that have all her own grants. |

A bar reaches whatever has a grant of the revoking tenant, or is hosted by it. If Bob was handed a folder, and only his share of another tenant's page in it is revoked, he can still save the folder, which is then listed. And while her login lasts, he can call in her name any method that mints.

**Test.** `once_his_share_is_revoked_he_can_save_nothing_through_her_login` and `a_stranger_who_claims_her_login_cannot_bar_it`, in `access/listings.rs`.

**Cost.** After such a revocation Alice must log in again before anybody can save what she hands over. A save through a login asks each parent's tenant once more.

## The wider folder

To stop that save, the folder's tenant or the login's must hear of a revocation at the page's. Each way gives the page's host a say over them:

| Try | What it breaks |
|---|---|
| The page's tenant sends its bar to the tenants of the share's parents | A revocation fails or leaks while one of them is away. And any host whose page Alice has opened can then stop every save through her login, again after each new one. |
| Saving the page leaves a note with the folder's tenant, and each later save of the folder asks the page's | A host that falls silent stops those saves too, with no revocation at all. |

Neither would keep Bob from the page. He was handed the folder, and could have saved that first. What ends his live reference is the end of her login, and after that her list of shares is complete. So it is left, with `wider_folder_is_saved.rs` as its expected failure.
