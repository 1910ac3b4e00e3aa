cmake_minimum_required(VERSION 3.16)
project(hello C)
add_executable(hello main.c greet.c)
