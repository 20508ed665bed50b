# A folder stayed locked, and stopped nodes leaked

Models testing the library and stressing it found both.

A dropped node closed its ledger in a task of the program's runtime. If that runtime went too, the task never ran. The drop now tells the ledger's own thread, and waits for it within its second.
`a_folder_opens_again_once_its_node_and_runtime_have_been_dropped` shows it.

Each stopped node left 8 kB. I suspected the ledger, but a backtrace for each live block showed the vat: dropping the handle removed the node's own peer a second time, which queued
a notice that held the peer, and so the vat, in a queue that nothing ran. A halted vat now carries out such effects at once. `stopped_nodes_are_freed` shows it.
