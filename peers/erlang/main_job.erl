%% The main job in plain form: workloads/brindlewood.toml's calls and shares, open loop.
%% A peer is a process and a reference is {HostPid, Id}. Nothing is encrypted, signed, counted,
%% leased or checked, and no table of objects exists, so this is a floor for an Erlang system.
-module(main_job).
-export([run/1, start_peers/2, generate/4, collect/0]).

-define(PEERS, 2000).
-define(SKEW, 0.7).
-define(GROUP, 50).
-define(LOCALITY, 0.7).
-define(CONTACTS, 30).
-define(HOT_OBJECTS, 10).
-define(HOT_PROB, 0.05).
-define(MSG_RATE, 300000).
-define(SHARE_RATE, 20000).
%% 70 single calls, 25 trains of four one-way messages, and 5 calls with a large reply.
-define(MEAN_TRAIN, 1.75).
-define(PLANS, 65536).
-define(WARM_US, 5000000).

run(Others) ->
    Nodes = [node() | Others],
    [true = erpc:call(A, net_kernel, connect_node, [B]) || A <- Others, B <- Others, A < B],
    Started = [erpc:call(N, ?MODULE, start_peers, [I, length(Nodes)]) || {I, N} <- lists:enumerate(0, Nodes)],
    Pids = list_to_tuple([Pid || {_, Pid} <- lists:sort(lists:append(Started))]),
    Start = now_us() + 3000000,
    Length = list_to_integer(os:getenv("RUN_MS", "20000")) * 1000,
    {From, To} = {Start + ?WARM_US, Start + ?WARM_US + Length},
    [spawn_link(N, ?MODULE, generate, [Pids, Start, From, To]) || N <- Nodes],
    [begin timer:sleep(max(0, At - now_us()) div 1000), io:format("MARK~n") end || At <- [From, To]],
    timer:sleep(2000),
    Results = lists:append([erpc:call(N, ?MODULE, collect, []) || N <- Nodes]),
    Messages = lists:sum([M || {M, _} <- Results]),
    {Scheduled, Sent} = lists:unzip(lists:append([Times || {_, Times} <- Results])),
    io:format("RESULT {\"secs\":~f,\"messages\":~b,\"shares\":~b,\"p50_ms\":~f,\"p99_ms\":~f,"
              "\"p99_from_send_ms\":~f}~n",
              [Length / 1.0e6, Messages, length(Sent), percentile(Scheduled, 50), percentile(Scheduled, 99),
               percentile(Sent, 99)]).

percentile(Micros, P) -> lists:nth(length(Micros) * P div 100 + 1, lists:sort(Micros)) / 1000.

start_peers(Index, Nodes) ->
    Peers = [{P, spawn(fun() -> peer(0, []) end)} || P <- lists:seq(Index, ?PEERS - 1, Nodes)],
    persistent_term:put(peers, Peers),
    persistent_term:put(replies, #{64 => binary:copy(<<7>>, 64), 2048 => binary:copy(<<7>>, 2048)}),
    Peers.

collect() -> [begin Pid ! {report, self()}, receive R -> R end end || {_, Pid} <- persistent_term:get(peers)].

%% Count is 1 for messages scheduled in the measured interval, and 0 in the warm-up.
peer(Messages, Times) ->
    receive
        {call, _Id, From, Count, _Data, ReplyBytes} ->
            From ! {reply, Count, map_get(ReplyBytes, persistent_term:get(replies))},
            peer(Messages, Times);
        {reply, Count, _Data} -> peer(Messages + Count, Times);
        {oneway, _Id, Count, _Data} -> peer(Messages + Count, Times);
        {accept, {Host, Id}, Stamp} ->
            Host ! {use, Id, self(), Stamp, map_get(64, persistent_term:get(replies))},
            peer(Messages, Times);
        {use, _Id, From, Stamp, Data} -> From ! {used, Stamp, Data}, peer(Messages, Times);
        {used, untimed, _Data} -> peer(Messages, Times);
        {used, {Due, Sent}, _Data} -> Now = now_us(), peer(Messages, [{Now - Due, Now - Sent} | Times]);
        {report, To} -> To ! {Messages, Times}
    end.

generate(Pids, Start, From, To) ->
    Weights = [{P, math:pow(P + 1, -?SKEW)} || P <- lists:seq(0, ?PEERS - 1)],
    Total = lists:sum([W || {_, W} <- Weights]),
    Own = [lists:nth(P + 1, Weights) || {P, _} <- persistent_term:get(peers)],
    Contacts = contact_lists(Own, Weights, Total),
    Hot = table([{J, 1 / (J + 1)} || J <- lists:seq(0, ?HOT_OBJECTS - 1)]),
    Actors = table(Own),
    persistent_term:put(plans, list_to_tuple([plan(Pids, Actors, Contacts, Hot) || _ <- lists:seq(1, ?PLANS)])),
    Arrivals = ?MSG_RATE / ?MEAN_TRAIN + ?SHARE_RATE,
    MeanGap = 1.0e6 / (Arrivals * lists:sum([W || {_, W} <- Own]) / Total),
    Data = {binary:copy(<<7>>, 64), binary:copy(<<7>>, 200), binary:copy(<<7>>, 128)},
    arrive(float(Start), now_us(), rand:seed_s(exsp), {From, To, MeanGap, ?SHARE_RATE / Arrivals, Data}).

contact_lists(Own, Weights, Total) ->
    rand:seed(exsss, 2), % Every node must cut the same groups.
    Shuffled = [X || {_, X} <- lists:sort([{rand:uniform(), X} || X <- Weights])],
    Groups = [lists:sublist(Shuffled, I, ?GROUP) || I <- lists:seq(1, ?PEERS, ?GROUP)],
    rand:seed(exsss, erlang:phash2(Own)),
    Everyone = table(Weights),
    maps:from_list(
      [begin
           [Group] = [table(G) || G <- Groups, lists:keymember(P, 1, G)],
           Partner = fun() -> other(P, case rand:uniform() < ?LOCALITY of true -> Group; false -> Everyone end) end,
           {P, list_to_tuple([Partner() || _ <- lists:seq(1, ceil(?CONTACTS * max(1, ?PEERS * W / Total)))])}
       end || {P, W} <- Own]).

%% One arrival's parties, drawn ahead of time: {Alice, Host, Bob, AllOnDifferentNodes}.
plan(Pids, Actors, Contacts, Hot) ->
    Alice = draw(Actors),
    List = map_get(Alice, Contacts),
    Contact = fun() -> element(rand:uniform(tuple_size(List)), List) end,
    Host = case rand:uniform() < ?HOT_PROB of true -> other(Alice, Hot); false -> Contact() end,
    Bob = (fun Pick() -> case Contact() of Host -> Pick(); B -> B end end)(),
    [A, H, B] = Parties = [element(P + 1, Pids) || P <- [Alice, Host, Bob]],
    {A, H, B, length(lists:usort([node(Pid) || Pid <- Parties])) =:= 3}.

table(Weights) ->
    {Sums, Total} = lists:mapfoldl(fun({P, W}, Sum) -> {{Sum + W, P}, Sum + W} end, 0, Weights),
    {gb_trees:from_orddict(Sums), Total}.
draw({Tree, Total}) -> element(2, gb_trees:next(gb_trees:iterator_from(rand:uniform() * Total, Tree))).
other(P, Table) -> case draw(Table) of P -> other(P, Table); Q -> Q end.

arrive(Due, _, _, {_, To, _, _, _}) when Due >= To -> ok;
arrive(Due, Now, Rand, Config) when Due > Now ->
    %% Erlang's timers count whole milliseconds, so wait for the next one to begin.
    erlang:send_after(erlang:monotonic_time(millisecond) + 1, self(), tick, [{abs, true}]),
    receive tick -> arrive(Due, now_us(), Rand, Config) end;
arrive(Due, Now, Rand0, {From, _, MeanGap, ShareProb, {Small, Medium, Query}} = Config) ->
    {Id, Rand1} = rand:uniform_s(?PLANS, Rand0),
    {Kind, Rand2} = rand:uniform_s(Rand1),
    {Gap, Rand} = rand:uniform_real_s(Rand2),
    {Alice, Host, Bob, Apart} = element(Id, persistent_term:get(plans)),
    Count = if Due >= From -> 1; true -> 0 end,
    Row = (Kind - ShareProb) / (1 - ShareProb),
    if
        Row < 0, Apart, Count =:= 1 -> Bob ! {accept, {Host, Id}, {trunc(Due), now_us()}};
        Row < 0 -> Bob ! {accept, {Host, Id}, untimed};
        Row < 0.70 -> Host ! {call, Id, Alice, Count, Small, 64};
        Row < 0.95 -> [Host ! {oneway, Id, Count, Medium} || _ <- [1, 2, 3, 4]];
        true -> Host ! {call, Id, Alice, Count, Query, 2048}
    end,
    arrive(Due - MeanGap * math:log(Gap), Now, Rand, Config).

now_us() -> os:system_time(microsecond).
