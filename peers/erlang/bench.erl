%% Erlang distribution baseline: `server PORT`, or `MODE N PORT [BOB_PORT]`; driven by ../run.py.
-module(bench).
-behaviour(gen_server).
-export([main/1, echo/0, sink/0, bob/1, idle/1, start_gen/0, init/1, handle_call/3, handle_cast/2]).

-define(BATCH, 256).

main(["server", _]) -> io:format("READY~n");
main([Mode, N | Ports]) ->
    Nodes = [list_to_atom("n" ++ P ++ "@127.0.0.1") || P <- Ports],
    [true = net_kernel:connect_node(X) || X <- Nodes],
    run(Mode, list_to_integer(N), Nodes, binary:copy(<<7>>, 64)),
    timer:sleep(100),
    halt().

echo() -> receive {From, Tag, Data} -> From ! {Tag, Data}, echo() end.
sink() -> receive {sync, From} -> From ! {0, ok}; <<_:64/binary>> -> ok end, sink().
bob(Alice) ->
    receive
        {share, Tag, Pid, Data} -> Pid ! {self(), Tag, Data};
        {_Tag, _Data} = Reply -> Alice ! Reply
    end,
    bob(Alice).
idle(plain) -> receive stop -> ok end;
idle(hibernate) -> erlang:hibernate(?MODULE, idle, [plain]).
start_gen() -> gen_server:start(?MODULE, [], []).
init([]) -> {ok, []}.
handle_call(Data, _, S) -> {reply, Data, S}.
handle_cast(_, S) -> {noreply, S}.

run("main", _, Others, _) -> main_job:run(Others);
%% Bare send/receive with a window of N.
run("call", N, [Host], Data) ->
    Pid = spawn(Host, ?MODULE, echo, []),
    window(N, 1, fun(Tag) -> Pid ! {self(), Tag, Data} end);
%% gen_server:call (monitor + alias) from N processes.
run("gen_call", N, [Host], Data) ->
    {ok, Pid} = erpc:call(Host, ?MODULE, start_gen, []),
    C = counters:new(1, []),
    Loop = fun L() -> Data = gen_server:call(Pid, Data, infinity), counters:add(C, 1, 1), L() end,
    [spawn_link(Loop) || _ <- lists:seq(1, N)],
    process_flag(priority, high),
    timer:sleep(env("WARM_MS", 500)),
    mark(),
    {C0, T0} = {counters:get(C, 1), ns()},
    timer:sleep(env("RUN_MS", 2000)),
    report(counters:get(C, 1) - C0, ns() - T0, []);
%% One-way: N batches outstanding; a batch counts once the sink has consumed it.
run("oneway", N, [Host], Data) ->
    Pid = spawn(Host, ?MODULE, sink, []),
    window(N, ?BATCH, fun(_) -> blast(Pid, Data, ?BATCH), Pid ! {sync, self()} end);
%% Alice sends Bob a pid on Carol; Bob calls it directly, then answers Alice.
run("share", N, [Carol, Bob], Data) ->
    true = erpc:call(Bob, net_kernel, connect_node, [Carol]),
    Pool = min(N, env("POOL", N)),
    Objs = list_to_tuple([spawn(Carol, ?MODULE, echo, []) || _ <- lists:seq(1, Pool)]),
    B = spawn(Bob, ?MODULE, bob, [self()]),
    window(N, 1, fun(Tag) -> B ! {share, Tag, element(Tag rem Pool + 1, Objs), Data} end);
run("idle_" ++ Kind, N, [Host], _) ->
    K = list_to_atom(Kind),
    Spawn = fun S(0) -> ok; S(I) -> spawn(?MODULE, idle, [K]), erlang:yield(), S(I - 1) end,
    ok = erpc:call(Host, fun() -> Spawn(1) end),
    memory_mark(),
    ok = erpc:call(Host, fun() -> Spawn(N) end),
    true = erpc:call(Host, erlang, system_info, [process_count]) > N,
    memory_mark(),
    io:format("RESULT {\"held\":~b}~n", [N]).

blast(_, _, 0) -> ok;
blast(Pid, Data, K) -> Pid ! Data, blast(Pid, Data, K - 1).

window(N, Weight, Send) ->
    [Send(Tag) || Tag <- lists:seq(1, N)],
    phase(N, Send, env("WARM_MS", 500)),
    mark(),
    T0 = ns(),
    {Ops, Lat} = phase(N, Send, env("RUN_MS", 2000)),
    report(Ops * Weight, ns() - T0, Lat).

phase(N, Send, Ms) ->
    erlang:send_after(Ms, self(), stop),
    case N of 1 -> timed(Send, ns(), []); _ -> {pump(Send, 0), []} end.
pump(Send, Ops) -> receive {Tag, _} -> Send(Tag), pump(Send, Ops + 1); stop -> Ops end.
timed(Send, T0, Lat) ->
    receive
        {Tag, _} -> T = ns(), Send(Tag), timed(Send, T, [T - T0 | Lat]);
        stop -> {length(Lat), Lat}
    end.

report(Ops, Ns, Lat) ->
    mark(),
    Sorted = lists:sort(Lat),
    Q = fun(_) when Lat =:= [] -> 0.0; (P) -> lists:nth(length(Lat) * P div 100 + 1, Sorted) / 1000 end,
    io:format("RESULT {\"ops\":~b,\"secs\":~f,\"p50_us\":~f,\"p99_us\":~f}~n", [Ops, Ns / 1.0e9, Q(50), Q(99)]).
mark() -> io:format("MARK~n").
memory_mark() -> timer:sleep(500), mark(), timer:sleep(500).
ns() -> erlang:monotonic_time(nanosecond).
env(K, D) -> list_to_integer(os:getenv(K, integer_to_list(D))).
