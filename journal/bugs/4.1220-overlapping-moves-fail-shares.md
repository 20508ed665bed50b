# 4.1220: two moves at once fail shares of saved objects

**Found by** a model testing the changes for speed.

**How it showed.** In a small `deploy`, two nodes were drained a second apart. In four runs, 340, 4, 1 and 70 shares of references that follow failed, as `Interrupted` after 5 s or as broken because "the peer has moved". With 16 s between the moves none did. No promise about order or delivery was broken.

**It is open,** and not traced. Each hold may wait for calls that the other holds. Whether 0.6.0 has it is not known.
