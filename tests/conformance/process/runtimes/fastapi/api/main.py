"""The server of ../../../node, on FastAPI, uvicorn and a pool of connections to PostgreSQL."""

import asyncio
import contextlib
import json
import os
from collections.abc import AsyncIterator
from typing import Annotated, Any

import asyncpg
from fastapi import Body, FastAPI

POLL_SECONDS = 60
DATABASE_TIMEOUT_SECONDS = 20


@contextlib.asynccontextmanager
async def open_pool(application: FastAPI) -> AsyncIterator[None]:
    is_synced = os.environ["DEFECT"] != "no_sync"
    async with asyncpg.create_pool(
        "postgresql://notes:secret@database/postgres",
        min_size=0,
        timeout=DATABASE_TIMEOUT_SECONDS,
        command_timeout=DATABASE_TIMEOUT_SECONDS,
        server_settings={"synchronous_commit": "on" if is_synced else "off"},
    ) as application.state.pool:
        yield


application = FastAPI(lifespan=open_pool)
commit_waiters: set[asyncio.Event] = set()


async def run_query(query: str, argument: object) -> list[Any]:
    async with application.state.pool.acquire(timeout=DATABASE_TIMEOUT_SECONDS) as connection:
        try:
            return list(await connection.fetch(query, argument))
        except TimeoutError:
            connection.terminate()
            raise


@application.post("/push")
async def add_changes(changes: list[dict[str, Any]]) -> list[Any]:
    await run_query("SELECT add_changes($1)", json.dumps(changes))
    for waiter in commit_waiters:
        waiter.set()
    return []


@application.post("/pull")
async def wait_for_changes(cursor: Annotated[int, Body()]) -> list[Any]:
    commit_waiters.add(waiter := asyncio.Event())
    try:
        rows = await run_query("SELECT body FROM changes ORDER BY sequence OFFSET $1", cursor)
        if not rows:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(waiter.wait(), POLL_SECONDS)
        return [json.loads(body) for (body,) in rows]
    finally:
        commit_waiters.remove(waiter)
