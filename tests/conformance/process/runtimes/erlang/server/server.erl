%% The server of ../../../python, with a process for each connection and one for the log.
-module(server).
-export([start/1]).

start([Defect]) ->
    Owner = self(),
    {ok, Log} = file:open("changes.log", [read, write, raw, binary]),
    {ok, Content} = file:read_file("changes.log"),
    %% A power loss can leave an incomplete line, and zeros for a sector that it has lost.
    [Text | _] = binary:split(Content, <<0>>),
    Changes = [<<Line/binary, "\n">> || Line <- lists:droplast(binary:split(Text, <<"\n">>, [global]))],
    {ok, _} = file:position(Log, iolist_size(Changes)),
    ok = file:truncate(Log),
    ok = file:sync(Log),
    {ok, Directory} = file:open(".", [read, raw, directory]),
    ok = file:sync(Directory),
    {ok, Listener} = gen_tcp:listen(7000, [binary, {active, false}, {reuseaddr, true}]),
    spawn(fun() -> accept_client(Listener, Owner) end),
    serve_log(Log, Defect =/= "no_sync", Changes, []).

serve_log(Log, IsSynced, Changes, Sockets) ->
    receive
        {subscribe, Socket, Cursor} ->
            gen_tcp:send(Socket, lists:nthtail(min(Cursor, length(Changes)), Changes)),
            serve_log(Log, IsSynced, Changes, [Socket | Sockets]);
        {change, Line} ->
            case lists:member(Line, Changes) of
                true ->
                    serve_log(Log, IsSynced, Changes, Sockets);
                false ->
                    ok = file:write(Log, Line),
                    IsSynced andalso (ok = file:datasync(Log)),
                    OpenSockets = [Socket || Socket <- Sockets, gen_tcp:send(Socket, Line) =:= ok],
                    serve_log(Log, IsSynced, Changes ++ [Line], OpenSockets)
            end
    end.

accept_client(Listener, Owner) ->
    {ok, Socket} = gen_tcp:accept(Listener),
    spawn(fun() -> accept_client(Listener, Owner) end),
    inet:setopts(Socket, [{send_timeout, 30000}, {send_timeout_close, true}]),
    receive_lines(Socket, Owner, <<>>, false).

receive_lines(Socket, Owner, Buffer, IsSubscribed) ->
    case binary:split(Buffer, <<"\n">>) of
        [Line, Rest] when IsSubscribed ->
            Owner ! {change, <<Line/binary, "\n">>},
            receive_lines(Socket, Owner, Rest, true);
        [Line, Rest] ->
            Owner ! {subscribe, Socket, binary_to_integer(Line)},
            receive_lines(Socket, Owner, Rest, true);
        [_] ->
            case gen_tcp:recv(Socket, 0) of
                {ok, Bytes} -> receive_lines(Socket, Owner, <<Buffer/binary, Bytes/binary>>, IsSubscribed);
                {error, _} -> gen_tcp:close(Socket)
            end
    end.
