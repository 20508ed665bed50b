@0xd1c7a93b5e28f642;

interface Desk {
  echo @0 (text :Text) -> (text :Text);
}
