# 9.45: a large line for 1,500 subscribers can take more memory than its test allows (open)

`a_large_line_reaches_thousands_of_subscribers_no_faster_than_the_network_takes_it` failed in one of five runs of the suite, on `37714cf2`: the node peaked at 653 MB, and the limit is 600.
Builds and another suite were running on the machine's other cores. The cause is not traced, and 0.5.0 was not measured beside it.
